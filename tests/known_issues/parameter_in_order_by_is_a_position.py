"""In Flight SQL, `ORDER BY ?` with the number 2 sorts by the second column. A parameter is a value,
so it should leave the order to the next key, or be refused."""

from adbc_driver_manager import ProgrammingError

import skyweave
from tests.known_issues._scene import flight_sql, play, rows


def stands(folder):
    with skyweave.open(folder / "sky") as sky:
        sky.ingest("stars", rows(3) | {"mag": [3.0, 2.0, 1.0]})
    with flight_sql(folder / "sky") as connection, connection.cursor() as cursor:
        try:
            cursor.execute("SELECT id, mag FROM stars ORDER BY ?, id", [2])
        except ProgrammingError as refusal:
            print(refusal)
            return False
        ids = cursor.fetch_arrow_table()["id"].to_pylist()
    print(f"the ids came as {ids}")
    return ids != [0, 1, 2]


if __name__ == "__main__":
    play(stands)
