"""astropy's coordinates and times as plain columns.

The files that astropy writes must give the same columns, which `crates/formats/src/astropy` makes.
"""

from typing import Any

from skyweave import _arguments
from skyweave.errors import InvalidInput

_MOST_SECONDS = 2**63 // 10**9
"""How far from 1970 a timestamp in nanoseconds can reach."""


def split_coordinates(columns: dict[str, Any]) -> dict[str, Any]:
    """The same columns, with one for each part of a `SkyCoord`.

    A part is called `ra`, `dec`, `distance` and so on. Its name starts with the coordinate's own,
    as in `NAME_ra`, if the plain one is taken or if the table has other positions.
    """
    split = {}
    for name, column in columns.items():
        if not _arguments.is_coordinate(column):
            split[name] = column
            continue
        taken = {*columns, *split}
        for part, values in _parts(column).items():
            full_name = f"{name}_{part}" if taken & {"ra", "dec", part} else part
            if full_name in taken:
                raise InvalidInput(
                    f"the coordinate '{name}' needs the name '{full_name}', which another column "
                    "has; rename one of them"
                )
            split[full_name] = values
    return split


def _parts(coordinate: Any) -> dict[str, Any]:
    """What a coordinate has in each row, in ICRS."""
    import numpy as np
    from astropy import coordinates

    position, motion = coordinate.data, coordinate.data.differentials.get("s")
    across_only = (
        coordinates.UnitSphericalDifferential,
        coordinates.UnitSphericalCosLatDifferential,
    )
    # Asked for a part that it was never given, astropy makes up a 0 or a 1.
    names = ["ra", "dec"]
    if not isinstance(position, coordinates.UnitSphericalRepresentation):
        names += ["distance"]
    if motion is not None and not isinstance(motion, coordinates.RadialDifferential):
        names += ["pm_ra_cosdec", "pm_dec"]
    if motion is not None and not isinstance(motion, across_only):
        names += ["radial_velocity"]
    icrs = _arguments.icrs_frame(coordinate)
    parts = {name: getattr(icrs, name) for name in names}
    # astropy converts all parts as one vector, which a distance of 0, a NaN or a mask spoils.
    missing = (np.isnan(np.asarray(part)) | getattr(part, "mask", False) for part in parts.values())
    spoiled = np.any(list(missing), axis=0)
    spoiled |= "distance" in parts and np.asarray(parts["distance"]) == 0
    if _arguments.is_only_turned(coordinate) and not hasattr(motion, "d_x") and spoiled.any():
        apart = _turned_apart(coordinate)
        parts = {name: np.where(~spoiled, part, apart[name]) for name, part in parts.items()}
    if (epoch := getattr(coordinate, "obstime", None)) is not None and not epoch.isscalar:
        parts["obstime"] = np.broadcast_to(epoch, coordinate.shape)
    return parts


def _turned_apart(coordinate: Any) -> dict[str, Any]:
    """A coordinate's direction and proper motion in ICRS, beside its own distance and speed."""
    from astropy import coordinates

    position, motion = coordinate.data, coordinate.data.differentials.get("s")
    direction = coordinates.UnitSphericalRepresentation(position.lon, position.lat)
    if hasattr(motion, "d_lon_coslat"):
        across = coordinates.UnitSphericalCosLatDifferential(motion.d_lon_coslat, motion.d_lat)
        direction = direction.with_differentials(across)
    elif hasattr(motion, "d_lon"):
        across = coordinates.UnitSphericalDifferential(motion.d_lon, motion.d_lat)
        direction = direction.with_differentials(across)
    icrs = _arguments.icrs_frame(coordinate.realize_frame(direction))
    names = ["ra", "dec", *(["pm_ra_cosdec", "pm_dec"] if direction.differentials else [])]
    own = {
        "distance": getattr(position, "distance", None),
        "radial_velocity": getattr(motion, "d_distance", None),
    }
    return own | {name: getattr(icrs, name) for name in names}


def table_of_records(records: Any) -> Any:
    """What `fits.getdata` gives, as an astropy table with its columns' units and nulls."""
    import numpy as np
    from astropy import units
    from astropy.table import MaskedColumn, Table

    table, names = Table(), records.columns.names
    # With serialize_method="data_mask", astropy writes each mask as a column of its own.
    masks = {f"{name}.mask" for name in names} & set(names)
    masks = {name: records[name] for name in masks if records[name].dtype == bool}
    for column in (column for column in records.columns if column.name not in masks):
        values, mask = np.asarray(records[column.name]), masks.get(f"{column.name}.mask", False)
        if values.dtype.kind in "SU":
            values = np.char.rstrip(_up_to_nul(values))
        if isinstance(column.null, int | np.integer):
            # Beside a TZERO or a TSCAL, writers disagree on whether TNULL is scaled too.
            is_scaled = column.bzero not in (None, "", 0) or column.bscale not in (None, "", 1)
            if is_scaled or values.dtype == object:
                raise InvalidInput(
                    f"the nulls of column '{column.name}' cannot be told from these records; "
                    "pass the path of their file instead"
                )
            mask = mask | (values == column.null)
        unit = units.Unit(column.unit, parse_strict="silent") if column.unit else None
        table[column.name] = MaskedColumn(values, mask=mask, unit=unit, copy=False)
    return table


def _up_to_nul(texts: Any) -> Any:
    """In FITS a text ends at its first NUL, and whatever follows that has no meaning."""
    import numpy as np

    texts = np.array(texts, order="C")
    if texts.size and texts.itemsize:
        codes = texts.reshape(-1, 1).view("u1" if texts.dtype.kind == "S" else "u4")
        codes *= np.logical_and.accumulate(codes != 0, axis=1)
    return texts


def timestamps(name: str, times: Any) -> Any:
    """A `Time` as a masked NumPy array in UTC. A leap second is its day's last instant."""
    import numpy as np
    from astropy.time import ScaleValueError

    try:
        clock = times.utc.ymdhms
    except ScaleValueError as cause:
        raise InvalidInput(
            f"column '{name}' is a Time on the scale '{times.scale}', which cannot be converted "
            "to UTC; make a column of numbers of it, such as its .mjd"
        ) from cause
    # astropy's own `datetime64` wraps round, without a word, where nanoseconds run out.
    clock = np.asarray(getattr(clock, "unmasked", clock))
    months = (clock["year"].astype("int64") - 1970) * 12 + clock["month"] - 1
    days = months.astype("datetime64[M]").astype("datetime64[D]").astype("int64") + clock["day"] - 1
    seconds = ((days * 24 + clock["hour"]) * 60 + clock["minute"]) * 60
    if np.any((abs(seconds + clock["second"]) > _MOST_SECONDS) & ~times.mask):
        raise InvalidInput(
            f"column '{name}' has a time outside the years 1678 to 2261, which is all that a "
            "timestamp holds; make a column of numbers of it, such as its .mjd or .jyear"
        )
    into_minute = np.round(clock["second"] * 1e9).astype("int64")
    nanoseconds = seconds * 10**9 + np.minimum(into_minute, 60 * 10**9 - 1)
    return np.ma.array(nanoseconds.astype("datetime64[ns]"), mask=times.mask)
