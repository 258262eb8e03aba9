"""The bugs that are still open, each as a script that shows it.

    .venv/bin/python -m tests.known_issues.NAME    # one of them
    .venv/bin/python -m pytest tests -m known_issue    # all of them, side by side

A script prints what it saw. It exits with 1 while its bug stands, with 0 once that is fixed, and
with 2 if it could not set the scene.

To add a bug, put its script here, and give it a line in docs/known-issues.md that links
to `journal/bug-<the script's name>.md`. To remove one, delete the script and that line.
"""
