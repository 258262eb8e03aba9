"""pyarrow's datasets and scanners, which are refused if they would lose what their files declare.

A dataset has one schema: that of its first file, or one that it was given. It reads every file as
if that file had the same units, frames and masks. Their epochs may differ, so each row takes that
of its own file along, in a column that the extension module hides as it does for a folder.
"""

import json
import re
from collections.abc import Iterable, Iterator
from functools import partial
from itertools import groupby
from typing import TYPE_CHECKING, Any

import pyarrow as pa

from skyweave import _native
from skyweave._arguments import is_instance
from skyweave.errors import InvalidInput

if TYPE_CHECKING:
    from skyweave._tables import Names

_Tagged = tuple[pa.RecordBatch, Any]
"""A batch, and the file that it is from."""

_Meaning = set[tuple[str, ...]]
"""Entries such as ("ra", "unit", "rad") and ("mag", "mask"), which start with a column's name."""

EPOCHS = "skyweave.epoch_of_file"
"""That column's name. Its metadata lists the columns whose epoch it is."""


def stream_of_dataset(dataset: Any, names: "Names") -> pa.RecordBatchReader:
    """Its rows, once all its files have been compared."""
    agreement = _Agreement(dataset.schema, dataset.schema.names, names)
    declared = [_epochs_in(dataset.schema)]
    _check_lakes(files := list(_files(dataset)))
    for file in files:
        if agreement.check(file.path, file.physical_schema):
            declared.append(_epochs_in(file.physical_schema))
    if all(each == declared[0] for each in declared):
        return dataset.scanner().to_reader()
    batches = dataset.scanner().scan_batches()
    return _with_epochs(dataset.schema, batches, next(filter(None, declared)), names)


def stream_of_scanner(scanner: Any, names: "Names") -> pa.RecordBatchReader:
    """Its rows. It does not tell its files until it reads them, so they are compared only then."""
    if noted := next(_notes_that_change_values(scanner.dataset_schema), None):
        raise InvalidInput(
            f"in the scanner's files {noted}, and a scanner does not say whether it gives that "
            "column under a new name; pass the path of the files, or the dataset itself, which "
            "may have a filter"
        )
    batches = _checked_batches(scanner, names)
    declared = _epochs_in(scanner.dataset_schema)
    return _with_epochs(scanner.projected_schema, batches, declared, names)


def dated_columns(schema: pa.Schema) -> list[str]:
    """The columns whose epochs are in `EPOCHS`, if there is such a column."""
    notes = schema.field(EPOCHS).metadata if schema.get_all_field_indices(EPOCHS) else None
    return json.loads((notes or {}).get(b"of", b"[]"))


def _epochs_in(schema: pa.Schema) -> dict[str, float]:
    return _native.Table.of_memory(schema, [], None).epochs()


def _with_epochs(
    schema: pa.Schema, batches: Iterable[_Tagged], declared: dict[str, float], names: "Names"
) -> pa.RecordBatchReader:
    """The `batches` with the epochs of their files, one of which has `declared` these."""
    if not declared:
        return pa.RecordBatchReader.from_batches(schema, (batch for batch, _ in batches))
    ra = next(filter(declared.get, [*_native.position_columns(schema, names), *sorted(declared)]))
    dated = [name for name, epoch in declared.items() if epoch == declared[ra]]
    field = pa.field(EPOCHS, pa.float64(), metadata={"of": json.dumps(dated)})

    def with_column() -> Iterator[pa.RecordBatch]:
        last, epoch = None, None
        for batch, file in batches:
            if last is None or not last.equals(file.physical_schema, check_metadata=True):
                epoch = _epochs_in(last := file.physical_schema).get(ra)
            yield batch.append_column(field, pa.repeat(pa.scalar(epoch, field.type), len(batch)))

    return pa.RecordBatchReader.from_batches(schema.append(field), with_column())


def _notes_that_change_values(schema: pa.Schema) -> Iterator[str]:
    """Those of astropy's notes without which a column's stored values mean something else.

    A note finds its column by name. Any column of a scanner may be made from any of its files'
    columns, whatever it is called, and pyarrow does not tell from which.
    """
    if b"table_meta_yaml" not in (schema.metadata or {}):
        return
    for name, kind, *label in sorted(_meaning_of(schema)):
        if kind != "unit":
            yield f"'{name}' has a {kind}" + "".join(f" ({each})" for each in label)
    yield from (f"a coordinate has a frame ({frame})" for frame in _foreign_frames(schema))
    for name, degrees in sorted(_native.noted_angles(schema).items()):
        if (degrees or 0) > 1:
            yield f"'{name}' is in radians or hours"


def _foreign_frames(schema: pa.Schema) -> list[str]:
    """Those in astropy's notes that are not read as ICRS."""
    notes = (schema.metadata or {}).get(b"table_meta_yaml", b"").decode(errors="replace")
    coordinates = notes.partition("__serialized_columns__")[2]
    # FK5 is read as ICRS only at the equinox J2000. At any other, the notes are given no meaning.
    is_understood = any(entry[1] == "unit" for entry in _meaning_of(schema))
    usual = {"icrs", "fk5"} if is_understood else {"icrs"}
    return sorted({*re.findall(r"^ +frame: (\w+)$", coordinates, re.MULTILINE)} - usual)


def _files(dataset: Any) -> Iterator[Any]:
    if is_instance(dataset, "pyarrow.dataset", "UnionDataset"):
        for part in dataset.children:
            yield from _files(part)
    elif is_instance(dataset, "pyarrow.dataset", "FileSystemDataset"):
        # The public `get_fragments` refuses a dataset that has a filter.
        yield from dataset._get_fragments(None)


def _checked_batches(scanner: Any, names: "Names") -> Iterator[_Tagged]:
    whole, read = scanner.dataset_schema, scanner.projected_schema.names
    # A column that is renamed or computed may come from any other.
    agreement = _Agreement(whole, read if {*read} <= {*whole.names} else whole.names, names)
    is_labelled = bool(whole.metadata) or any(field.metadata for field in whole)
    unproven = {name for name, kind, *_ in _meaning_of(scanner.projected_schema) if kind == "unit"}
    unproven &= {*read} & {*whole.names}
    files = {}
    for batch, file in scanner.scan_batches():
        if is_instance(file, "pyarrow.dataset", "FileFragment"):
            files[file.path] = file
            if is_labelled:
                # A filter may leave out the file that the schema came from.
                agreement.check("the first file", whole)
                is_labelled = False
            agreement.check(file.path, file.physical_schema)
            unproven -= {name for name in unproven if _is_as_stored(name, batch[name], file)}
        yield batch, file
    _check_lakes(files.values())


def _check_lakes(files: Iterable[Any]) -> None:
    """Refuses the files of a lake, if they may hold rows that it has deleted."""
    from pyarrow import fs

    # A fragment of a buffer has no file system.
    for system, alike in groupby(files, lambda file: file.filesystem):
        paths = [file.path for file in alike]
        while isinstance(system, fs.SubTreeFileSystem):
            paths, system = [system.base_path + path for path in paths], system.base_fs
        if system is None or "delta" in system.type_name.lower():
            continue  # Delta Lake's own library has chosen these files by their log.
        is_local = isinstance(system, fs.LocalFileSystem)
        _native.check_lakes(paths, None if is_local else partial(_names_in, system))


def _names_in(system: Any, folder: str) -> list[str]:
    from pyarrow.fs import FileSelector

    files = system.get_file_info(FileSelector(folder, allow_not_found=True))
    return [file.base_name for file in files]


def _is_as_stored(name: str, values: pa.Array, file: Any) -> bool:
    """Whether these values show that a scanner gives a column as its `file` has it.

    Zeros and missing values show nothing, for they are the same in any unit.
    """
    import pyarrow.compute as pc

    def numbers(column: pa.Array) -> pa.Array:
        while isinstance(column, pa.ListArray | pa.LargeListArray | pa.FixedSizeListArray):
            column = column.flatten()
        is_numeric = pa.types.is_integer(column.type) or pa.types.is_floating(column.type)
        return column.cast(pa.float32(), safe=False) if is_numeric else pa.array([], pa.float32())

    unseen = numbers(values)
    if not len(unseen := unseen.filter(pc.greater(pc.abs(unseen), 0))[:1000]):
        return False
    for stored in file.to_batches(columns=[name]):
        if not len(unseen := unseen.filter(pc.invert(pc.is_in(unseen, numbers(stored[name]))))):
            return True
    raise InvalidInput(
        f"the scanner's '{name}' has other values than in {file.path}, so that file's unit may not "
        "be theirs; give a new name to a column that you compute"
    )


class _Agreement:
    """Compares files with one another and with their dataset's schema, in the columns `read`."""

    def __init__(self, schema: pa.Schema, read: Iterable[str], names: "Names"):
        # A coordinate's stored columns are called `c.ra` and so on, and its own `ra` or `c_ra`.
        self._read = {
            each for name in read for each in (name, name.replace(".", "_"), *name.split("."))
        }
        self._own = self._meaning(schema)
        self._first: tuple[str, _Meaning] | None = None
        self._last = pa.schema([])
        self._doubted = _native.Table.of_memory(schema, [], None).doubted_columns()
        self._position = {*_native.position_columns(schema, names)}

    def check(self, path: str, stored: pa.Schema) -> bool:
        """Refuses a file that disagrees, and says whether it differs from the last at all."""
        if stored.equals(self._last, check_metadata=True):
            return False
        self._last, meaning = stored, self._meaning(stored)
        self._check_position(path, stored)
        self._first = self._first or (path, meaning)
        if meaning != self._first[1]:
            raise InvalidInput(
                f"{self._first[0]} and {path} have different units, frames or masks, which "
                "their dataset would lose; pass the path of their folder instead"
            )
        if lost := [entry for entry in meaning - self._own if entry[1:] != ("unit", "deg")]:
            name, label, *_ = min(lost)
            raise InvalidInput(
                f"the schema of the dataset lacks the {label} that {path} gives to '{name}'; "
                "leave out its `schema`, or pass the path of its files instead"
            )
        return True

    def _check_position(self, path: str, stored: pa.Schema) -> None:
        """Refuses a file that says more of its position than the dataset's schema does."""
        file = _native.Table.of_memory(stored, [], None)
        lost = (file.doubted_columns() - self._doubted) & self._read
        if self._first is None:
            # Under a schema of the caller's own, other columns may lose their labels in every file.
            self._doubted |= lost - self._position
            lost &= self._position
        if lost:
            raise InvalidInput(
                f"{path} labels '{min(lost)}' as being in another frame or unit, which its dataset "
                "would lose; pass the path of the files instead"
            )

    def _meaning(self, schema: pa.Schema) -> _Meaning:
        return {entry for entry in _meaning_of(schema) if entry[0] in self._read}


def _meaning_of(schema: pa.Schema) -> _Meaning:
    masked = (name.removesuffix(".mask") for name in schema.names if name.endswith(".mask"))
    entries: _Meaning = {(name, "mask") for name in masked}
    for name, labels in _native.Table.of_memory(schema, [], None).meaning().items():
        pairs = zip(("unit", "frame"), labels, strict=True)
        entries |= {(name, kind, label) for kind, label in pairs if label is not None}
    return entries
