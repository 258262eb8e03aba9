"""Writes the journal's two indexes, from the titles of its entries."""

from collections.abc import Iterable
from pathlib import Path

ROOT = Path(__file__).parents[1]
JOURNAL = ROOT / "journal"
INDEXES = {"README.md", "INDEX.md"}
NOTICE = "`scripts/journal_index.py` writes this page."
ABOUT_BUGS = """\
Each bug has a file, which says how it showed, what caused it, how it was fixed, which test shows it
and what the fix cost. A paragraph headed "Independent check" says what someone else did to try to
break the fix. A fix without one has been checked only by its author and its test."""


def entries(folder: Path) -> list[Path]:
    return sorted(path for path in folder.glob("*.md") if path.name not in INDEXES)


def listing(paths: Iterable[Path]) -> str:
    lines = []
    for path in paths:
        title = path.read_text(encoding="utf-8").partition("\n")[0].removeprefix("# ")
        number = f"{path.name[:4]} " if path.name[:4].isdigit() else ""
        lines.append(f"- {number}[{title}]({path.name})")
    return "\n".join(lines)


def decisions_page() -> list[str]:
    start = "[Start here](README.md) if you are new. [The bugs](bugs/README.md) have their own."
    return ["# Index of decisions", f"{NOTICE} {start}", listing(entries(JOURNAL))]


def bugs_page() -> list[str]:
    is_open, checked, unchecked = sections = (
        "Open, with a test that is expected to fail",
        "Checked independently",
        "Fixed or looked into, and not yet checked independently",
    )
    bugs: dict[str, list[Path]] = {section: [] for section in sections}
    for path in entries(JOURNAL / "bugs"):
        if (ROOT / "tests/known_issues" / f"{path.stem}.py").exists():
            bugs[is_open].append(path)
        elif "**Independent check" in path.read_text(encoding="utf-8"):
            bugs[checked].append(path)
        else:
            bugs[unchecked].append(path)
    listed = [f"## {section}\n\n{listing(paths)}" for section, paths in bugs.items() if paths]
    return ["# Index of bugs", NOTICE, ABOUT_BUGS, *listed]


if __name__ == "__main__":
    for name, parts in ("INDEX.md", decisions_page()), ("bugs/README.md", bugs_page()):
        (JOURNAL / name).write_text("\n\n".join(parts) + "\n", encoding="utf-8")
