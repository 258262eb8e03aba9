"""Making a `Receipt` of what the Rust client gives. That client also reads what is left unread."""

from typing import Any

import pyarrow as pa

from skyweave import _native
from skyweave._call import Call
from skyweave._objects import Objects
from skyweave._unread import UnreadMatches
from skyweave.records import Receipt


def receipt_of(
    native: _native.Sky,
    catalog: str,
    fields: dict[str, Any],
    limits: tuple[float | None, bool | None],
) -> Receipt:
    """It goes on working once its store is closed. Its calls have these `limits`."""
    rest, objects = fields.pop("rest"), fields.pop("objects")

    def read_pairs(name: str) -> pa.Table:
        with Call(f"{catalog} x {name}", *limits) as call:
            return rest.pairs(native, catalog, name, call).table(call)

    def read_objects() -> pa.Table:
        if objects is not None:
            return objects
        with Call(catalog, *limits) as call:
            return rest.objects(native, catalog, call).table(call)

    if fields.pop("has_objects"):
        fields["_objects"] = Objects(read_objects)
    if fields["unread"]:
        fields["matches"] = UnreadMatches(fields["matches"], read_pairs)
    return Receipt(**fields)
