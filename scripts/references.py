"""Writes the references for Python and the commands, from the docstrings and from `--help`."""

import inspect
import re
import subprocess
import sys
from pathlib import Path

import skyweave

BINARY = Path(sys.executable).with_name("skyweave")
DOCS = Path(__file__).parents[1] / "docs/reference"

PYTHON_CHAPTERS = {
    "Matching two tables": ["match"],
    "Opening a store": ["open", "connect"],
    "Storing and asking": ["Sky"],
    "Answers": ["Result", "Partition"],
    "Regions": ["Region", "Cone", "Box", "Polygon", "MOC"],
    "The tables of a receipt": ["Match", "Within"],
    "Objects": ["Associate"],
    "Private spaces": ["Space"],
    "Probabilities": ["Prior"],
    "Records": ["Receipt", "Batch", "Change", "Catalog", "Catalogs", "Export", "RunningQuery"],
}
PYTHON_OPENING = """# Python

`make references` writes this page from the docstrings, which `help(skyweave.Sky)` shows too.
[The tutorial](../start/tutorial.md) is an easier start. In the examples, `u` is
`astropy.units`, `folder` is a new folder, and `sky` holds
[two tiny catalogs](../../python/conftest.py)."""
COMMANDS_OPENING = """# The commands

`make references` writes this page from `skyweave --help` and that of each command.
Options that several commands share are listed under the first of them.
Data goes to standard output, and progress to standard error."""


def python_page():
    errors = [each for each in vars(skyweave.errors).values() if inspect.isclass(each)]
    placed = {name for names in PYTHON_CHAPTERS.values() for name in names} | {"EVERYONE"}
    if left_out := set(skyweave.__all__) - placed - {error.__name__ for error in errors}:
        raise SystemExit(f"put {sorted(left_out)} in one of PYTHON_CHAPTERS, in {__file__}")
    chapters = {
        title: [entry for name in names for entry in _entries(name, getattr(skyweave, name))]
        for title, names in PYTHON_CHAPTERS.items()
    }
    index = [
        f"- **{title}:** " + ", ".join(_link(name) for name, _ in entries)
        for title, entries in chapters.items()
    ]
    parts = [PYTHON_OPENING, _markdown(skyweave), "\n".join([*index, "- [**Errors**](#errors)"])]
    for title, entries in chapters.items():
        parts.append(f"## {title}")
        for name, thing in entries:
            parts += [f"### {name}", _signature(name, thing), _markdown(thing)]
    rows = [f"| `{error.__name__}` | {inspect.getdoc(error)} |" for error in errors]
    parts += ["## Errors", "\n".join(["| error | meaning |", "|---|---|", *rows])]
    return _page(parts)


def _entries(name, thing):
    """A public thing and, if it is a class, its own public methods and properties."""
    yield name, thing
    for member, value in vars(thing).items():
        if not member.startswith("_") and (callable(value) or isinstance(value, property)):
            yield f"{name}.{member}", value


def _signature(name, thing):
    """How to call it, if users do. The docstrings say more of the types than the hints do."""
    is_shape = thing in skyweave.Region.__subclasses__()
    if not (inspect.isfunction(thing) or is_shape):
        return ""
    signature = inspect.signature(thing)
    given = [each for each in signature.parameters.values() if each.name != "self"]
    bare = inspect.Signature([each.replace(annotation=each.empty) for each in given])
    return f"`{name}{bare}`" + ("" if is_shape else f" → `{signature.return_annotation}`")


def _markdown(thing):
    paragraphs = []
    for paragraph in inspect.getdoc(thing).split("\n\n"):
        if paragraph.startswith(">>>"):
            paragraph = f"```pycon\n{paragraph}\n```"
        elif section := re.fullmatch(r"(Args|Attributes|Raises):\n(.*)", paragraph, re.DOTALL):
            items = re.sub(r"^ {4}(\w[\w, ]*):", r"- `\1`:", section[2], flags=re.MULTILINE)
            heading = "It may raise:\n" if section[1] == "Raises" else ""
            paragraph = heading + items.replace("\n" + 8 * " ", "\n  ")
        paragraphs.append(paragraph)
    return "\n\n".join(paragraphs)


def commands_page():
    helps = dict(_helps("skyweave"))
    index = ", ".join(_link(name) for name in helps if name.count(" ") == 1)
    sections = [f"## {name}\n\n```text\n{text}\n```" for name, text in _without_repeats(helps)]
    return _page([COMMANDS_OPENING, index.replace("[skyweave ", "["), *sections])


def _without_repeats(helps):
    """Each help. A group of options that an earlier command has too only names that command."""
    first_with = {}
    for name, text in helps.items():
        groups = re.split(r"\n\n(?=\S)", text.rstrip())
        for place, group in enumerate(groups):
            heading, *lines = group.split("\n")
            first = first_with.setdefault(" ".join(group.split()), name)
            if first != name and len(lines) > 2:
                groups[place] = f"{heading} as for {first}"
        yield name, "\n\n".join(groups)


def _helps(command):
    """The help of a command, and of all those under it."""
    # With no environment, none of this user's settings is shown as a default.
    text = subprocess.check_output([BINARY, *command.split()[1:], "--help"], env={}, text=True)
    yield command, re.sub(r" +\n", "\n", text)
    if listed := re.search(r"^Commands:\n(.*?)\n\n", text, re.MULTILINE | re.DOTALL):
        for name in re.findall(r"^  (?!help )(\S+)", listed[1], re.MULTILINE):
            yield from _helps(f"{command} {name}")


def _link(heading):
    return f"[{heading}](#{heading.lower().replace('.', '').replace(' ', '-')})"


def _page(parts):
    return "\n\n".join(filter(None, parts)) + "\n"


PAGES = {DOCS / "python.md": python_page, DOCS / "commands.md": commands_page}

if __name__ == "__main__":
    for path, page in PAGES.items():
        path.write_text(page(), encoding="utf-8")
