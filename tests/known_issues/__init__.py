"""The bugs that are still open, each as a script that shows it.

    .venv/bin/python -m tests.known_issues.NAME    # one of them
    .venv/bin/python -m pytest tests/known_issues    # the light ones, as in `make test`
    .venv/bin/python -m pytest tests/known_issues --runxfail    # all of them, with what they print

A script prints what it saw. It exits with 1 while its bug stands, with 0 once that is fixed, and
with 2 if it could not set the scene.

A few run at a time, and the light ones together must take under 90 seconds. A script is heavy if it
takes long, starts a cluster, or needs root, gigabytes, a quiet machine, another build or a package
that is not in requirements-dev.txt. Name it in `HEAVY`, in test_known_issues.py. It is then
reported as an expected failure, and runs only on request.

To add a bug, put its script here, and link to `journal/bugs/<the script's name>.md` from
docs/reference/known-issues.md. Mark the promises that it breaks in tests/promises.md.
To remove one, delete all of those but the journal's file.
"""
