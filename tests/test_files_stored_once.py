"""However files without a key are sent, each row is stored once, and no new one is refused."""

import random
from contextlib import contextmanager, suppress

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from astropy.table import Table

import skyweave
from skyweave._batch import SpareKey
from tests.test_grown_files import write


@contextmanager
def after_the_look(meanwhile):
    """Has the next ingest of files call `meanwhile` once it has looked for its rows."""
    look = SpareKey.for_table

    def held_up(*arguments):
        patch.undo()
        batch = look(*arguments)
        meanwhile()
        return batch

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(SpareKey, "for_table", held_up)
        yield


@pytest.mark.parametrize("options", [{}, {"associate": 1.0}])
@pytest.mark.parametrize(
    ("slow", "quick"),
    [(range(9), range(20)), (range(20), range(9)), (range(20), range(9, 20))],
)
def test_of_two_runs_that_overlap_one_is_refused(sky, name, tmp_path, slow, quick, options):
    first, second = write(tmp_path / "a.csv", slow), write(tmp_path / "b.csv", quick)
    with (
        after_the_look(lambda: sky.ingest(name, second, **options)),
        pytest.raises(skyweave.Conflict, match="already has"),
    ):
        sky.ingest(name, first, **options)
    assert sky.search(name).count() == len(quick)


def test_of_the_stages_of_a_file_that_are_submitted_at_once_one_is_stored(sky, name, tmp_path):
    paths = [write(tmp_path / f"{count}.csv", range(count)) for count in range(10, 18)]
    futures = [sky.submit(name, path) for path in paths]
    [stored] = [future.result() for future in futures if not future.exception()]
    assert {type(future.exception()) for future in futures} == {type(None), skyweave.Conflict}
    assert sky.search(name).count() == stored.rows
    sky.retract(name, stored.key)
    with pytest.raises(skyweave.Conflict, match="were retracted"):
        sky.submit(name, paths[stored.rows - 10]).result()


def test_files_that_share_only_a_row_are_all_stored_though_they_come_at_once(sky, name, tmp_path):
    paths = [write(tmp_path / f"{n}.csv", [0, *range(20 * n, 20 * n + 19)]) for n in range(1, 9)]
    with after_the_look(lambda: sky.ingest(name, paths[1])):
        sky.ingest(name, paths[0])
    receipts = [sky.submit(name, path) for path in paths[2:]]
    assert all(receipt.result().rows == 20 for receipt in receipts)
    assert sky.search(name).count() == 160


@pytest.mark.parametrize(
    ("as_misread", "text", "dec"),
    [
        ("id,ra,dec\n1,1.5,-0.5\n", "id,ra,dec\n,rad,rad\n1,1.5,-0.5\n", -29),
        ("id,ra,dec\n1,10 20 30,30 15 10\n", "id,ra,dec\n1,10 20 30,30 15 10 S\n", -30),
    ],
    ids=["unit", "sign"],
)
def test_a_rerun_is_refused_though_an_earlier_release_misread_it(
    sky, name, tmp_path, as_misread, text, dec
):
    (path := tmp_path / "stars.csv").write_text(as_misread)
    misread = sky.ingest(name, path)
    path.write_text(text)
    with pytest.raises(skyweave.Conflict, match=f"key '{misread.key}'.* replaces"):
        sky.ingest(name, path)
    sky.ingest(name, path, replaces=misread.key)
    assert [round(each) for each in sky.search(name).to_arrow()["dec"].to_pylist()] == [dec]


def test_a_word_among_numbers_joins_a_column_of_text_and_only_once(sky, name, tmp_path):
    for night in 1, 2:
        rows = f"{night}1,150,20,95\n{night}2,30,-10,<20\n{night}3,300,5,100\n"
        (tmp_path / f"{night}.csv").write_text("id,ra,dec,flux\n" + rows)
    sky.ingest(name, tmp_path / "1.csv", as_text="flux")
    sky.ingest(name, tmp_path / "2.csv")
    for again in "1.csv", "2.csv", "":
        with pytest.raises(skyweave.Conflict):
            sky.ingest(name, tmp_path / again)
    assert sky.search(name).count() == 6


class Model:
    """The folders of some jobs, and the batches that their catalog should have."""

    def __init__(self, sky, name, folder, seed):
        self.sky, self.name, self.folder, self.random = sky, name, folder, random.Random(seed)
        self.jobs, self.batches, self.retracted = [], {}, set()
        self.exposures, self.has_flags, self.written = [], False, 0

    def new_rows(self):
        first, exposure = len(self.exposures), self.random.choice(["30", "30", "7.5", "NA"])
        self.exposures += ["15", *[exposure] * self.random.randint(3, 30)]
        return list(range(first, len(self.exposures)))

    def choose_files(self):
        """The ids in each file of a new job, or of one that has run before and may have grown."""
        if not self.jobs or self.random.random() < 0.3:
            self.jobs.append([self.new_rows()])
            return self.jobs[-1]
        files = self.random.choice(self.jobs)
        match self.random.randrange(5):
            case 0:
                files.insert(self.random.randint(0, len(files)), self.new_rows())
            case 1:
                files[-1] = files[-1] + self.new_rows()
            case 2:
                return [self.random.choice(files)]
        return files

    def write(self, files):
        self.written += 1
        (folder := self.folder / str(self.written)).mkdir()
        heading, flag = (",flag", ",") if self.has_flags else ("", "")
        for number, ids in enumerate(files):
            lines = (f"{id},{10 + id / 64:.6f},5.5,{self.exposures[id]}{flag}\n" for id in ids)
            (folder / f"{number:03}.csv").write_text(
                f"id,ra,dec,exposure{heading}\n" + "".join(lines)
            )
        return folder

    def add_a_column(self):
        self.has_flags, id = True, len(self.exposures)
        self.exposures.append("1")
        row = {"id": [id], "ra": [1.0], "dec": [2.0], "exposure": [1], "flag": [3]}
        self.batches[self.sky.ingest(self.name, row, evolve=True).key] = {id}

    def send(self, files, meanwhile=lambda: None):
        ids, receipt = {id for file in files for id in file}, None
        having = [key for key, rows in self.batches.items() if rows & ids]
        replaces = self.random.choice([[], having, having[:1], list(self.batches)[:1]])
        with after_the_look(meanwhile), suppress(skyweave.Conflict):
            receipt = self.sky.ingest(self.name, self.write(files), replaces=replaces, evolve=True)
        if receipt and self.batches.get(receipt.key) == ids:
            return
        others = [rows for key, rows in self.batches.items() if key not in replaces]
        is_new = not any(rows & ids for rows in others)
        if receipt:
            assert is_new
            self.take_out(replaces)
            self.batches[receipt.key] = ids
        elif is_new and all(key in self.batches for key in replaces):
            assert frozenset(ids) in self.retracted

    def take_out(self, keys):
        self.retracted.update(frozenset(self.batches.pop(key)) for key in keys)

    def step(self):
        files = list(self.choose_files())
        match self.random.randrange(10):
            case 0 if self.batches:
                self.sky.retract(self.name, key := self.random.choice(list(self.batches)))
                self.take_out([key])
            case 1 if self.batches:
                self.add_a_column()
            case 2 | 3:
                self.send(files, lambda: self.send(files))
            case 4 | 5:
                self.send(files, lambda: self.send([*files, self.new_rows()]))
            case 6:
                self.send(files, lambda: self.send(self.choose_files()))
            case _:
                self.send(files)


@pytest.mark.parametrize("seed", range(2))
def test_random_runs_store_each_row_once_and_refuse_no_new_ones(sky, name, tmp_path, seed):
    model = Model(sky, name, tmp_path, seed)
    for _ in range(20):
        model.step()
    stored = sky.search(name, columns=["id"]).to_arrow()["id"].to_pylist()
    assert sorted(stored) == sorted(id for rows in model.batches.values() for id in rows)


@pytest.mark.parametrize("other", ["csv", "fits", "vot"])
@pytest.mark.parametrize("is_slow", [False, True])
def test_two_runs_store_one_copy_though_their_formats_differ(sky, name, tmp_path, other, is_slow):
    ids = np.arange(50)
    mag = np.where(ids % 2, 17.3 + ids, np.nan).astype("f4")
    stars = {"id": ids, "ra": 300.1 + ids, "dec": np.full(50, 5.1, "f4"), "mag": mag}
    paths = [tmp_path / "a.parquet", tmp_path / f"a.{other}"]
    pq.write_table(pa.table(stars), paths[0])
    if other == "csv":
        pd.DataFrame(stars)[::-1].to_csv(paths[1], index=False)
    else:
        Table(stars)[::-1].write(paths[1], format="votable" if other == "vot" else other)
    with (
        after_the_look(lambda: sky.ingest(name, paths[is_slow])),
        suppress(skyweave.Conflict),
    ):
        sky.ingest(name, paths[not is_slow], evolve=True)
    assert sky.search(name).count() == 50
