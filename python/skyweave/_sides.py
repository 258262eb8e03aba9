"""Telling whether each side of a match is a stored catalog, or a table to upload."""

import os
from typing import Any

from skyweave import _arguments, _native
from skyweave._arguments import text, wrong
from skyweave._indexes import with_index_as_columns
from skyweave._tables import Names
from skyweave.errors import InvalidInput

_FORMATS = (
    "parquet",
    "parq",
    "pq",
    "csv",
    "tsv",
    "ecsv",
    "fits",
    "fit",
    "fts",
    "vot",
    "votable",
    "xml",
)
_EXTENSIONS = tuple(f".{format}{packing}" for format in _FORMATS for packing in ("", ".gz"))

Upload = tuple[str, Any, Names]
"""What errors call a table, the table, and the roles of its columns."""


def sources(
    left: Any, left_names: Names, right: Any, right_names: Names
) -> tuple[str | int, str | int, list[Upload]]:
    """Each side as a name or a place among the uploads. One table on both is uploaded once."""
    uploads: list[Upload] = []
    left_source = right_source = _source("left", left, left_names, uploads)
    if not _is_same(left, right) or right_names not in (Names(), left_names):
        right_source = _source("right", right, right_names, uploads)
    return left_source, right_source, uploads


def searched(catalog: object) -> tuple[str | int, list[Upload]]:
    """What a search looks in: a catalog's name, or else a path, as the first of the uploads."""
    if isinstance(catalog, os.PathLike) or (isinstance(catalog, str) and os.sep in catalog):
        return 0, [("catalog", catalog, Names())]
    return text("catalog", catalog), []


def with_indexes(left: Any, right: Any) -> tuple[Any, Any, list[str]]:
    """Both sides, and the columns to ask for so that their pandas indexes come back."""
    ours = with_index_as_columns(left)
    theirs = ours if right is left else with_index_as_columns(right)
    columns = [f"left.{name}" for name in ours[1]] + [f"right.{name}" for name in theirs[1]]
    return ours[0], theirs[0], columns


def check_distinct(uploads: list[Upload], tables: list[_native.Table]) -> None:
    """One table is two only with two sets of positions. Else each row would be its own partner."""
    has_one_hdu = len({names.hdu for *_, names in uploads}) == 1
    if len(uploads) == 2 and has_one_hdu and _is_same(*(given for _, given, _ in uploads)):
        left, right = (table.position_columns() for table in tables)
        if left is not None and left == right:
            raise InvalidInput(
                "both sides have the same table and positions, so this is a self-match; "
                "leave out right_id, right_ra and right_dec, and the right side's other arguments"
            )


def _source(side: str, given: Any, names: Names, uploads: list[Upload]) -> str | int:
    """A catalog's name or, once a table has been added to `uploads`, its place there."""
    if not _is_catalog_name(given):
        uploads.append((side, given, names))
        return len(uploads) - 1
    for role, column in names._asdict().items():
        if column is not None:
            argument = role if side == "left" else f"right_{role}"
            raise wrong(argument, column, f"leave it out, for the {side} side is a stored catalog")
    return text(side, given)


def _is_same(left: Any, right: Any) -> bool:
    if any(map(_is_catalog_name, (left, right))):
        return False
    if isinstance(left, str | os.PathLike) and isinstance(right, str | os.PathLike):
        left, right = _arguments.path("left", left), _arguments.path("right", right)
        return os.path.realpath(left) == os.path.realpath(right)
    return left is right


def _is_catalog_name(source: object) -> bool:
    """Whether one side of a match is a stored catalog, and not a table or its path."""
    return (
        isinstance(source, str)
        and os.sep not in source
        and not source.lower().endswith(_EXTENSIONS)
        and not ("." in source and os.path.isfile(source))
    )
