"""ADBC's `adbc_get_table_schema("gaia_dr3")` finds no table if there is also a `gaia-dr3`."""

from adbc_driver_manager import ProgrammingError

import skyweave
from tests.known_issues._scene import flight_sql, play, rows


def stands(folder):
    with skyweave.open(folder / "sky") as sky:
        for name in "gaia-dr3", "gaia_dr3":
            sky.ingest(name, rows(3))
    with flight_sql(folder / "sky") as connection:
        try:
            print(connection.adbc_get_table_schema("gaia_dr3").names)
        except ProgrammingError as refusal:
            print(refusal)
            return True
    return False


if __name__ == "__main__":
    play(stands)
