"""Lists of ids, in whichever container a caller has them."""

from collections.abc import Iterable, Mapping
from itertools import islice
from numbers import Integral

from skyweave._arguments import text, wrong
from skyweave.errors import InvalidInput

_MOST = 1_000_000
_REMEDY = "give a list of integers, or of strings"


def listed_ids(argument: str, given: object) -> list[int] | list[str]:
    """The ids as integers of 64 bits, or else as text, which a gateway reads as its catalog's."""
    for method in ("to_pylist", "to_list", "tolist"):
        if callable(convert := getattr(given, method, None)):
            given = convert()
            break
    if isinstance(given, str | Integral):
        given = [given]
    is_table = hasattr(given, "columns") or isinstance(given, Mapping)
    if is_table or isinstance(given, bytes) or not isinstance(given, Iterable):
        raise wrong(argument, given, _REMEDY)
    ids = list(islice(given, _MOST + 1))
    if len(ids) > _MOST:
        raise InvalidInput(f"{argument} has over {_MOST} ids; divide them among several calls")
    kinds = set(map(type, ids))
    if kinds and all(issubclass(kind, str) for kind in kinds):
        return [text(f"one of {argument}", one) for one in ids]
    for kind in kinds:
        if kind is bool or not issubclass(kind, Integral):
            odd = next(one for one in ids if type(one) is kind)
            raise wrong(f"one of {argument}", odd, _REMEDY)
    numbers = [int(one) for one in ids]
    least, most = min(numbers, default=0), max(numbers, default=0)
    if max(-least, most) >= 2**64:
        raise InvalidInput(f"one of {argument} has over 64 bits, which no id has; check them")
    if (least >= -(2**63) and most < 2**63) or least >= 0:
        return numbers
    return [str(one) for one in numbers]
