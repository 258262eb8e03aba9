"""Everything that can be asked of a store or a cluster."""

from __future__ import annotations

import copy
import math
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import TYPE_CHECKING, Any, Literal

from skyweave import _arguments, _batch, _html, _motion, _native, _receipts, _times, association
from skyweave._arguments import flag, integer, radius_arcsec, text, texts, timeout_seconds
from skyweave._call import Call
from skyweave._follower import Follower, completing
from skyweave._ids import listed_ids
from skyweave._outbox import Outbox, is_too_late
from skyweave._question import Grouping, Question, Statement, version
from skyweave._sides import Upload, check_distinct, searched, sources, with_indexes
from skyweave._submitted import Submitted
from skyweave._tables import Names, sending
from skyweave._times import At
from skyweave.errors import Error, InvalidInput, NotFound, OutcomeUnknown, Unavailable
from skyweave.priors import Prior
from skyweave.records import Batch, Catalog, Catalogs, Change, Export, Receipt, RunningQuery
from skyweave.region_sets import checked_regions, pairing_of
from skyweave.regions import Region
from skyweave.result import Result
from skyweave.spaces import Space

if TYPE_CHECKING:
    from matplotlib.axes import Axes

_GLANCE_SECONDS = 2.0
"""How long a notebook waits for the list of catalogs that it shows for a store."""


class Sky:
    """A store of catalogs, embedded or on a cluster. Threads may share one.

    A forked child opens or connects anew.

    A *table* is a pyarrow, pandas, Polars or astropy table, an Arrow stream, a dict of columns, or
    the path, pattern or address of some files. Its ids are integers or strings, and
    its positions ICRS degrees. `id`, `ra` and `dec` name those columns, if their UCDs or usual
    names don't. `unit` says that the positions are in `"deg"`, `"hour"` (RA only) or `"rad"`, and
    `frame="icrs"` that they are ICRS, whatever the table suggests.
    A `SkyCoord` in any frame may be one of its columns, or be the table, with ids counted from 0.
    Its distances and motions become columns too. A `Time` becomes a timestamp in UTC.

    Positions may be sexagesimal text, and a name such as `"candidate.ra"` leads into a structure.
    `hdu` chooses a table of a FITS file or a VOTable, by its name or its number from 1. `null` is a
    value that means a missing one, such as -999, or a list of them, or a dict of those by column.
    `as_text` names columns of a text file that only look like numbers. `skip_invalid=True` leaves
    out the rows that have no valid position, and counts them in `skipped`.

    A *radius* is inclusive: a number of arcseconds up to 3,600, or an astropy angle.

    Every call takes a `timeout` in seconds, and stops on Ctrl-C.
    """

    def __init__(
        self, native: _native.Sky, place: str, progress: bool | None, timeout: float | None = None
    ):
        self._native: _native.Sky | None = native
        self._place, self._progress, self._timeout = place, progress, timeout
        self._outbox = Outbox()
        self._way_to_read: Any = None

    def ingest(
        self,
        catalog: str,
        table: Any,
        *,
        key: str | None = None,
        id: str | None = None,
        ra: str | None = None,
        dec: str | None = None,
        unit: str | None = None,
        frame: str | None = None,
        hdu: int | str | None = None,
        null: Any = None,
        as_text: str | Sequence[str] | None = None,
        epoch: Any = None,
        pm: Sequence[Any] | None = None,
        error: Any = None,
        ellipse: Sequence[Any] | None = None,
        pm_error: Any = None,
        # This stores a table that has a few bad rows. It is off because those would be lost
        # unasked. Turn it on once you know why they have no position. See
        # journal/0182-rows-with-no-position.md.
        skip_invalid: bool = False,
        match: str | Sequence[str] | Mapping[str, Any] | None = None,
        radius: Any = None,
        part: tuple[int, int] | None = None,
        # This lets a stream go on when its columns change. It is off because a misspelt name would
        # add a column for good. Turn it on where such changes are expected. See
        # journal/0106-catalogs-that-change.md.
        evolve: bool = False,
        replaces: str | Sequence[str] | None = None,
        upsert: bool = False,
        associate: Any = None,
        timeout: float | None = None,
        progress: bool | None = None,
    ) -> Receipt:
        """Stores a table atomically and durably, and matches it with all committed before it.

        Args:
            catalog: The catalog to add to, which its first batch creates.
            table: The rows. All their columns are kept.
            key: The same key with the same values in the same order returns the same receipt,
                and adds nothing. That holds after a retraction too, and the receipt then says
                `retracted`. If none is given, one is made. For files it depends on their rows,
                and rows that the catalog has already are a `Conflict`. If a call with no key is
                interrupted, the traceback names its key, and the exception has it as `key`.
            epoch: When the rows were at their positions, as a Julian year, an astropy `Time` or a
                column's name. A number is stored in a column called `epoch_jyear`. The receipt
                moves each catalog that has proper motions to this epoch.
            pm: The proper motion `(east, north)`, as columns' names or numbers. They are in mas/yr
                unless a column has a unit, and the first is already times cos(dec). Gaia's `pmra`,
                `pmdec` and `ref_epoch` need not be named. The catalog's first batch settles which
                columns these are, and likewise those of the errors.
            error: The standard deviation of each position, in arcseconds unless a column has a
                unit: one value, `(east, north)` or `(east, north, correlation)`. Each is a column's
                name or a number. A match with `sigma` needs this on both sides.
            ellipse: The same as `(major, minor, angle)`: two semi-axes, and the degrees from north
                through east of the first.
            pm_error: The error of the proper motion in mas/yr: one value, or `(east, north)`.
            match: The catalogs whose pairs with these rows go in the receipt. With `catalog`
                itself, those include the pairs inside the batch, once each. For columns, the
                nearest rows or a filter, give a dict with a `Match` or a radius for each catalog.
                For a set of regions, give a `Within`.
            radius: One radius, or a dict of one for each catalog, which makes `match` optional.
            part: `(i, n)` makes this part i, from 0, of a bulk load. Its n parts share a key,
                may be sent at once from anywhere, and become visible together.
            evolve: Lets the table add columns to the catalog, leave some out, or widen a type
                without loss. Rows that lack a column have nulls in it.
            replaces: The key of a batch, or a list of keys, to retract in the version that
                stores this one. No version has both the old rows and the new, or neither.
            upsert: Withdraws the rows that have any of this table's ids, wherever on the sky they
                are, in the version that stores it. New ids are fine, but none may be in the table
                twice. It takes up to a million rows.
            associate: A radius, or an `Associate`. Each row then joins the nearest free object
                within it, or founds a new one, and is stored with that `object_id`. See
                `Receipt.objects`. Once a catalog has objects, every batch needs this or an
                `object_id` of its own. To bring your own objects, ingest them into `NAME@objects`.

        Raises:
            InvalidInput: Nothing was applied.
            NotFound: There is no such catalog to match, or no such batch to replace.
            Conflict: The key was used with other data, or a batch to replace is retracted already.
            Unavailable: The batch did not and will not commit.
            OutcomeUnknown: It may have, as after Ctrl-C. Send the same key again.

        >>> visit = {"id": [101], "ra": [10.0], "dec": [20.0]}
        >>> receipt = sky.ingest("night", visit, key="v1", radius={"optical": 1, "infrared": 0.1})
        >>> receipt.rows, {name: len(pairs) for name, pairs in receipt.matches.items()}
        (1, {'optical': 1, 'infrared': 0})
        >>> sky.receipt("night", "v1") == receipt
        True
        """
        with self._outgoing(
            catalog,
            table,
            key=key,
            id=id,
            ra=ra,
            dec=dec,
            unit=unit,
            frame=frame,
            hdu=hdu,
            null=null,
            as_text=as_text,
            epoch=epoch,
            pm=pm,
            error=error,
            ellipse=ellipse,
            pm_error=pm_error,
            skip_invalid=skip_invalid,
            match=match,
            radius=radius,
            part=part,
            evolve=evolve,
            replaces=replaces,
            upsert=upsert,
            associate=associate,
            timeout=timeout,
            progress=progress,
        ) as (native, keyed, call, receipt_of):
            return receipt_of(native.ingest(keyed(), call))

    def submit(self, catalog: str, table: Any, **options: Any) -> Future[Receipt]:
        """Begins an `ingest` with the same arguments, and returns a future of its receipt.

        Use it to keep many small batches under way from one thread. They are stored in no
        particular order. Rows in memory or in a stream are copied before this returns, so you may
        then change them. Files are read later, and must stay as they are until the future is done.

        A wrong argument raises here. Any other error of `ingest` is raised by the future's
        `result()`. One that nobody has asked for is logged when its future is discarded, or when
        Python exits. A batch cannot be cancelled. While 500 batches, or about 256 MB, are under
        way, this waits for room before its `timeout` begins. Python waits for all of them before
        it exits. Once it is exiting, as in an `atexit` handler, this waits for its own batch.

        >>> visits = {f"v{n}": {"id": [n], "ra": [10.0], "dec": [20.0]} for n in range(3)}
        >>> futures = [sky.submit("night", rows, key=key) for key, rows in visits.items()]
        >>> [future.result().key for future in futures]
        ['v0', 'v1', 'v2']
        """
        outbox, has_begun = self._outbox, False
        outbox.wait_for_room()
        future = Submitted(catalog, options.get("key"))
        try:
            with self._outgoing(catalog, table, **options) as (native, keyed, call, receipt_of):
                # A stream that fails while the outbox copies it counts as a wrong argument.
                if has_begun := is_too_late():
                    future.set_result(receipt_of(native.ingest(keyed(), call)))
                else:
                    with _batch.before_sending(options.get("key")):
                        outbox.put(native, keyed(is_later=True), call, future, receipt_of)
        except Error as error:
            if not (has_begun or isinstance(error, Unavailable | OutcomeUnknown)):
                raise
            future.set_exception(error)
        return future

    @contextmanager
    def _outgoing(
        self,
        catalog: str,
        table: Any,
        *,
        key: Any = None,
        id: object = None,
        ra: object = None,
        dec: object = None,
        unit: object = None,
        frame: object = None,
        hdu: object = None,
        null: object = None,
        as_text: object = None,
        epoch: object = None,
        pm: object = None,
        error: object = None,
        ellipse: object = None,
        pm_error: object = None,
        skip_invalid: object = False,
        match: object = None,
        radius: object = None,
        part: object = None,
        evolve: object = False,
        replaces: object = None,
        upsert: object = False,
        associate: object = None,
        timeout: object = None,
        progress: object = None,
    ) -> Iterator[
        tuple[_native.Sky, Callable[..., _native.Outgoing], Call, Callable[..., Receipt]]
    ]:
        """Checks the arguments of `ingest`, and lends the batch for as long as its call lasts."""
        catalog, names = (
            text("catalog", catalog),
            Names.checked(id, ra, dec, unit, frame, hdu, null, as_text),
        )
        names = names._replace(**_motion.declared("", epoch, pm, error, ellipse, pm_error))
        key = None if key is None else text("key", key)
        matches, part = _batch.matches(match, radius), None if part is None else _batch.part(part)
        changes = flag("evolve", evolve), texts("replaces", replaces), flag("upsert", upsert)
        reach = association.asked(associate)
        native = self._open()
        with (
            _batch.spare_key(key) as spare_key,
            Call(f"ingest {catalog}", self._seconds(timeout), self._shows(progress)) as call,
            ExitStack() as stack,
        ):
            with _batch.before_sending(key):
                if isinstance(table, Result):
                    table._answer.check_stays_private_as(catalog, call)
                known_names = partial(self._names_in, catalog, call)
                rows, skipped = stack.enter_context(
                    sending(
                        "table",
                        table,
                        names,
                        call,
                        known_names,
                        key=key,
                        skip_invalid=skip_invalid,
                    )
                )
            batch = _native.Outgoing(
                rows, catalog, (key, spare_key.text), matches, part, changes, reach
            )

            def receipt_of(fields: dict[str, Any]) -> Receipt:
                return self._receipt(native, catalog, fields, timeout, skipped)

            yield native, partial(spare_key.for_table, table, native, batch, call), call, receipt_of

    def receipt(self, catalog: str, key: str, *, timeout: float | None = None) -> Receipt | None:
        """The receipt of a batch. None means "not so far": only resending it settles a doubt."""
        native = self._open()
        with Call("receipt", self._seconds(timeout), self._progress) as call:
            fields = native.receipt(text("catalog", catalog), text("key", key), call)
        return None if fields is None else self._receipt(native, catalog, fields, timeout)

    def _receipt(
        self,
        native: _native.Sky,
        catalog: str,
        fields: dict[str, Any],
        timeout: float | None,
        skipped: int = 0,
    ) -> Receipt:
        limits = self._seconds(timeout), self._progress
        return _receipts.receipt_of(native, catalog, fields | {"skipped": skipped}, limits)

    def batches(
        self, catalog: str, since: int | None = None, *, timeout: float | None = None
    ) -> list[Batch]:
        """A catalog's batches, oldest first, with those that have been retracted.

        Args:
            since: Lists only the batches that came after this version, which may have expired.

        >>> _ = sky.ingest("night", {"id": [101], "ra": [10.0], "dec": [20.0]}, key="v1")
        >>> sky.batches("night")
        [Batch(key='v1', version=3, rows=1, retracted=False, retracted_at=None)]
        """
        catalog, since = text("catalog", catalog), version(since, "since")
        with Call("batches", self._seconds(timeout), self._progress) as call:
            found = self._open().batches(catalog, since or 0, call)
        return [Batch(*each[:5], time=_times.from_microseconds(each[5])) for each in found]

    def follow(
        self,
        catalog: str,
        since: int | None = None,
        *,
        rows: bool = False,
        receipts: bool = False,
        timeout: float | None = None,
    ) -> Iterator[Change]:
        """Every batch, withdrawal and retraction of a catalog, once each and in order of version.

        The iterator never ends. It waits for the next change, and for a catalog that does not
        exist yet, and moves to another gateway when one fails. After an error or Ctrl-C it can be
        read on from where it stopped.

        Args:
            since: Begins after this version. By default it begins with the catalog's first batch.
            rows: Gives each batch's rows too, as `change.table`.
            receipts: Gives each batch's receipt too, as `change.receipt`.
            timeout: The longest wait for any one change. The store's own timeout does not limit
                that wait, but only how long a cluster may be out of reach.

        Raises:
            NotFound: `since` has expired or is still to come. Or the catalog was dropped, and all
                the changes before that have been given.
            Unavailable: Nothing came before the timeout.

        >>> sent = sky.ingest("night", {"id": [101], "ra": [10.0], "dec": [20.0]}, key="v1")
        >>> changes = sky.follow("night", since=sent.version)
        >>> _ = sky.retract("night", "v1")
        >>> next(changes)
        Change(key='v1', version=4, rows=1, retracted=True, ends_version=True)
        >>> visit = {"id": [102], "ra": [10.0], "dec": [20.0]}
        >>> _ = sky.ingest("night", visit, key="v2", match="optical", radius=1)
        >>> change = next(sky.follow("night", since=4, rows=True, receipts=True))
        >>> change.table["id"].to_pylist(), change.receipt.matches["optical"].num_rows
        ([102], 1)
        """
        catalog, since = text("catalog", catalog), version(since, "since")
        wanted = flag("rows", rows), flag("receipts", receipts)
        # The copy goes on working once this is closed.
        complete = completing(copy.copy(self), catalog, *wanted)
        with Call("follow", self._seconds(timeout), self._progress) as call:
            first = self._open().follow(catalog, since, call)
        return Follower(first, timeout_seconds(timeout), self._seconds(timeout), complete)

    def match(
        self,
        left: Any,
        right: Any,
        radius: Any = None,
        *,
        region: Region | None = None,
        find: Literal["all", "nearest", "mutual", "best"] = "all",
        k: int | None = None,
        by: Literal["separation", "scaled"] = "separation",
        keep: Literal["matched", "left", "unmatched", "both"] = "matched",
        columns: Sequence[str] | Mapping[str, Sequence[str]] | None = None,
        where: str | Mapping[str, str] | None = None,
        at_epoch: Any = None,
        sigma: float | None = None,
        prior: Prior | None = None,
        id: str | None = None,
        ra: str | None = None,
        dec: str | None = None,
        unit: str | None = None,
        frame: str | None = None,
        hdu: int | str | None = None,
        null: Any = None,
        as_text: str | Sequence[str] | None = None,
        epoch: Any = None,
        pm: Sequence[Any] | None = None,
        error: Any = None,
        ellipse: Sequence[Any] | None = None,
        pm_error: Any = None,
        right_id: str | None = None,
        right_ra: str | None = None,
        right_dec: str | None = None,
        right_unit: str | None = None,
        right_frame: str | None = None,
        right_hdu: int | str | None = None,
        right_null: Any = None,
        right_as_text: str | Sequence[str] | None = None,
        right_epoch: Any = None,
        right_pm: Sequence[Any] | None = None,
        right_error: Any = None,
        right_ellipse: Sequence[Any] | None = None,
        right_pm_error: Any = None,
        # This lets a table with a few bad rows be used as it is. It is off because rows would be
        # left out unasked. Turn it on once you know why they have no position. See
        # journal/0182-rows-with-no-position.md.
        skip_invalid: bool = False,
        batch: str | None = None,
        at: At | None = None,
        # This gives an answer where unreachable data would fail the call, a gain that was not
        # measured. It is off because a short answer could be taken for a whole one. Turn it on if
        # part of the sky is of use and you read what is missing. See
        # journal/bugs/cut_off_gateway_marks_sky_missing.md.
        allow_partial: bool = False,
        timeout: float | None = None,
        progress: bool | None = None,
    ) -> Result:
        """The pairs within `radius`, as `left_id`, `right_id` and `sep_arcsec`.

        Args:
            left, right: Each a catalog's name or a table, which is not stored. A string is a path
                if it has a `/` or a table's extension. A table with no ids has its rows numbered.
                With the same on both sides, no row is paired with itself. A pandas index that is
                not just the rows' numbers comes back too, as `left_index` or under its own name.
            radius: Arcseconds, or an astropy angle. With `find="nearest"` it may be left out, to
                find the nearest at any distance. The right side may then have 50 million rows.
                A string names a right column that gives each row a radius of its own, of up to
                10 degrees. It is in arcseconds, unless it declares another unit or is named with
                one, as `"radius_arcmin"` and `"size:arcmin"` are. A row whose radius is
                null, NaN or negative matches nothing. If the right side is a set of regions, give
                a `Within` instead. Then only the left rows can be filtered, or give columns.
            by: With such a column, `"scaled"` ranks the nearest by separation over radius.
            region: Selects left rows only, and the lone right rows of `keep="both"`.
            find: `"all"`, the `k` `"nearest"` (ties go to the smaller id), or `"mutual"` nearest.
                In a self-match, `"all"` gives each pair once, with the smaller id on the left.
            keep: Which left rows appear: the `"matched"`, every one (`"left"`), or the
                `"unmatched"`. One with no partner has nulls on the right. With `"left"`, each row
                comes with all its partners, so a self-match then has each pair both ways round.
                `"both"` is a full outer match: it adds each right row that has no partner, with
                nulls on the left. It goes with `find="all"` or `"mutual"`.
            columns: More columns: `"left_mag"`, `"right_mag"`, `"mag"` for each side that has it,
                `"*"` for all, or `{"left": [...], "right": [...]}`.
            where: Filters rows before matching, by comparisons, arithmetic and common functions.
                It is SQL with columns named in the same way, or
                `{"left": "...", "right": "..."}`. If it lets a pair of a self-match through only
                with the larger id on the left, the pair comes that way round. If the left
                table has its own `right_mag`, write `right.mag` or `left.right_mag`.
                A term that needs both sides or `sep_arcsec`, such as `left.g - right.k < 2`, is
                tested on each pair, and `find` chooses among the pairs that pass.
            at_epoch: Moves the rows by their proper motions before they are compared. Give a Julian
                year, or `"left"` or `"right"` for the epoch of that row of each pair. A row with no
                motion stays where it is. Regions and columns still have the stored positions.
                If a table is given `epoch` or `pm`, the default is `"left"`, or `"right"` if only
                the left rows can move.
            sigma: Keeps the pairs that are within so many standard deviations, by the errors of
                both rows, and adds the column `sep_sigma`. The `radius` is then an optional cap.
            prior: A `Prior`, by which each pair gets the probabilities `p_match` and `p_any`. With
                it, `find="best"` keeps each left row's likeliest partner.
            epoch, pm, error, ellipse, pm_error: As in `ingest`, for a left table, and with `right_`
                for a right one.
            id, ra, dec: The columns of a left table, and with `right_` those of a right one.
                Rows are numbered from 0 with `id="row_number"`, and also if a column that
                is taken for the ids by its name would not lead back to each row.
            unit, frame, hdu, null, as_text: For a left table, and with `right_` for a right one.
            batch: The key of one batch of the left catalog. Only its rows are matched, and at its
                own version, so the pairs are those of its receipt. A catalog that was created
                after the batch is `NotFound`.
            at: The version to ask; by default the latest. A `datetime` or an ISO 8601 string
                means the last version committed by then, and is UTC unless it has a zone.
            allow_partial: Leave out what depends on unreachable data, and list it in `missing`.

        >>> pairs = sky.match("optical", "infrared", 2 * u.arcsec, where="mag < 19", columns="mag")
        >>> pairs.to_arrow().drop_columns("sep_arcsec").to_pylist()
        [{'left_id': 1, 'right_id': 11, 'left_mag': 18.5}]
        >>> sky.match("optical", "infrared", 2, keep="unmatched").to_arrow()["left_id"].to_pylist()
        [3]
        """
        left_names = Names.checked(id, ra, dec, unit, frame, hdu, null, as_text)
        roles = right_id, right_ra, right_dec, right_unit, right_frame
        right_names = Names.checked(*roles, right_hdu, right_null, right_as_text, prefix="right_")
        left_names = left_names._replace(
            **_motion.declared("", epoch, pm, error, ellipse, pm_error)
        )
        theirs = right_epoch, right_pm, right_error, right_ellipse, right_pm_error
        right_names = right_names._replace(**_motion.declared("right_", *theirs))
        left, right, indexes = with_indexes(left, right)
        left_source, right_source, uploads = sources(left, left_names, right, right_names)
        pairing = pairing_of(right_source, radius, find, k, keep, at_epoch, sigma, prior, by)
        question = Question.checked(left_source, pairing, region, columns, where, at, batch)
        question.columns.extend(indexes)
        sides = (side if isinstance(side, str) else "a table" for side in (left, right))
        return self._ask(
            " x ".join(sides), question, uploads, allow_partial, timeout, progress, skip_invalid
        )

    def group(
        self,
        catalogs: str | Sequence[str],
        radius: Any = None,
        *,
        at_epoch: Any = None,
        at: At | None = None,
        timeout: float | None = None,
        progress: bool | None = None,
    ) -> Result:
        """Every row of some catalogs, as `catalog`, `id`, `group_id` and `group_size`.

        Two rows are in one group if a chain of pairs within `radius` links them. Pairs inside one
        catalog count too. A group's id is the number of rows that were stored before its earliest.
        The ids become text if the catalogs have different types of id.

        Args:
            catalogs: The names of up to 16 stored catalogs.
            at_epoch: The Julian year to which the rows are moved by their proper motions.
            at: The version or the time to ask at; by default the latest.

        >>> groups = sky.group(["optical", "infrared"], radius=2.0).to_arrow()
        >>> max(groups["group_size"].to_pylist())
        2
        """
        names, radius = texts("catalogs", catalogs), radius_arcsec("radius", radius)
        grouping = Grouping(names, radius, _motion.at_epoch(at_epoch), _times.checked(at))
        return self._ask(", ".join(names), grouping, [], False, timeout, progress)

    def search(
        self,
        catalog: str | os.PathLike[str],
        region: Region | None = None,
        *,
        columns: Sequence[str] | None = None,
        where: str | None = None,
        batch: str | None = None,
        at: At | None = None,
        # `match` says why this is off, and when to turn it on.
        allow_partial: bool = False,
        timeout: float | None = None,
        progress: bool | None = None,
    ) -> Result:
        """A catalog's rows in `region` that meet the SQL `where`, with all or some `columns`.

        Args:
            catalog: A stored catalog's name, or the path or address of a HATS catalog, of which
                only the partitions that touch `region` are read.
            batch: The key of one batch, whose rows alone are searched. They are read at the
                batch's own version, so a retracted batch still has them. Once that version has
                expired, they are read at the last one that has the batch. If rows of it have been
                withdrawn or objects merged by then, that is `NotFound` unless you give `at`.
            at: A version or a time; by default the latest. If it lacks `batch`, that is `NotFound`.

        >>> sky.search("optical", skyweave.Cone(10, 20, 0.5)).to_arrow().to_pylist()
        [{'id': 1, 'ra': 10.0, 'dec': 20.0, 'mag': 18.5}]
        """
        source, uploads = searched(catalog)
        question = Question.checked(source, None, region, columns, where, at, batch)
        return self._ask(str(catalog), question, uploads, allow_partial, timeout, progress)

    def sql(
        self,
        text: str,
        *,
        tables: Mapping[str, Any] | None = None,
        hdu: int | str | None = None,
        null: Any = None,
        as_text: str | Sequence[str] | None = None,
        at: At | None = None,
        # `match` says why this is off, and when to turn it on.
        allow_partial: bool = False,
        timeout: float | None = None,
        progress: bool | None = None,
    ) -> Result:
        """The answer to one read-only statement, in which each catalog is a table.

        Args:
            text: The SQL. A cross-match is a join on `separation_arcsec`.
            tables: More tables that it may name, which are not stored.
            hdu, null, as_text: How to read each of those.
            at, allow_partial: As for `match`.

        >>> sky.sql("SELECT id FROM optical WHERE mag < 20 ORDER BY mag").to_arrow().to_pydict()
        {'id': [3, 1]}
        >>> targets = {"name": ["Vega", "ours"], "ra": [279.23, 10.0], "dec": [38.78, 20.0]}
        >>> sky.sql(
        ...     "SELECT t.name, o.mag FROM targets t JOIN optical o"
        ...     " ON separation_arcsec(t.ra, t.dec, o.ra, o.dec) <= 1",
        ...     tables={"targets": targets},
        ... ).to_arrow().to_pylist()
        [{'name': 'ours', 'mag': 18.5}]
        """
        tables = {} if tables is None else tables
        statement = Statement.checked(text, tables, at)
        names = Names.checked(*[None] * 5, hdu, null, as_text)
        uploads = [(f"tables[{name!r}]", table, names) for name, table in tables.items()]
        return self._ask("sql", statement, uploads, allow_partial, timeout, progress)

    def explain(
        self,
        text: str,
        *,
        tables: Mapping[str, Any] | None = None,
        at: At | None = None,
        timeout: float | None = None,
    ) -> str:
        """How `sql` would answer a statement, as lines to print. It is not run.

        >>> "on the nodes" in sky.explain("SELECT avg(mag) FROM optical")
        True
        """
        text = f"EXPLAIN {_arguments.text('text', text)}"
        plan = self.sql(text, tables=tables, at=at, timeout=timeout).to_arrow()
        return "\n".join(plan["plan"].to_pylist())

    def export(
        self,
        catalog: str,
        path: str | os.PathLike[str],
        *,
        margin: Any = None,
        rows_per_partition: int | None = None,
        at: At | None = None,
        timeout: float | None = None,
        progress: bool | None = None,
    ) -> Export:
        """Streams one version of a catalog to a HATS collection or a file, which appears whole.

        Args:
            path: A new folder for the collection, or a file whose extension names its format.
            margin: A collection's margin, by default 10 arcseconds. LSDB matches no farther.
            rows_per_partition: A collection's partition with more is split; by default a million.
            at: The version or the time; by default the latest.

        >>> sky.export("optical", folder / "optical_hats").rows
        3
        >>> sky.match(folder / "optical_hats", "infrared", radius=2.0).count()
        2
        """
        catalog, path = text("catalog", catalog), _arguments.path("path", path)
        margin = None if margin is None else radius_arcsec("margin", margin)
        rows = rows_per_partition
        rows = None if rows is None else integer("rows_per_partition", rows, 1, 2**63)
        with Call(f"export {catalog}", self._seconds(timeout), self._shows(progress)) as call:
            pinned = _times.version_at(_times.checked(at), self._open(), call)
            done = self._open().export(catalog, path, pinned, margin, rows, call)
        return Export(path, *done)

    def plot_density(
        self,
        catalog: str,
        *,
        order: int = 5,
        where: str | None = None,
        ax: Axes | None = None,
        timeout: float | None = None,
    ) -> Axes:
        """Draws an all-sky map of a catalog's rows per square degree. It needs matplotlib.

        The rows are counted where they are stored, and only the counts are fetched.

        Args:
            order: The HEALPix order of the map, up to 7. Cells are 1.8° wide at 5, and 27' at 7.
            where: Counts only the rows that meet this SQL.
            ax: Axes with an all-sky projection, such as "aitoff". By default, a new figure's.

        >>> sky.plot_density("optical", where="mag < 20").figure.savefig(folder / "bright.png")
        """
        from skyweave import _plots

        order = integer("order", order, 0, 7)
        clock = Call("density", self._seconds(timeout), False)
        known = {each.name: each for each in self.catalogs(timeout=clock.seconds_left())}
        found = known.get(text("catalog", catalog))
        if found is None or found.saved:
            raise NotFound(f"no catalog called '{catalog}' has positions; choose from catalogs()")
        statement = Statement.of_density(found, order, where)
        counts = self._ask("density", statement, [], False, clock.seconds_left(), None)
        title = catalog if where is None else f"{catalog} where {where}"
        return _plots.density(counts.to_arrow(timeout=clock.seconds_left()), order, title, ax)

    def catalogs(self, *, timeout: float | None = None) -> Catalogs:
        """Every catalog, in order of name.

        >>> [(catalog.name, catalog.rows) for catalog in sky.catalogs()]
        [('infrared', 2), ('optical', 3)]
        """
        with Call("catalogs", self._seconds(timeout), self._progress) as call:
            return Catalogs(Catalog(**fields) for fields in self._open().catalogs(call))

    def queries(self, *, timeout: float | None = None) -> list[RunningQuery]:
        """Your running queries or, with the admin right, everybody's. The oldest comes first.

        >>> batches = sky.match("optical", "infrared", radius=2.0).batches()
        >>> first = next(batches)
        >>> [query.question for query in sky.queries()]
        ['match optical with infrared at 2"']
        """
        with Call("queries", self._seconds(timeout), self._progress) as call:
            return [RunningQuery(**fields) for fields in self._open().queries(call)]

    def cancel(self, id: str, *, timeout: float | None = None) -> None:
        """Ends one of `queries()`. Whoever is reading it gets `Cancelled`.

        >>> batches = sky.search("optical").batches()
        >>> first = next(batches)
        >>> sky.cancel(sky.queries()[0].id)
        >>> sky.queries()
        []
        """
        with Call("cancel", self._seconds(timeout), self._progress) as call:
            self._open().cancel(text("id", id), call)

    def retract(self, catalog: str, key: str, *, timeout: float | None = None) -> int:
        """Takes a batch out of a catalog, atomically, and returns the first version without it.

        Older versions keep the batch. Its key stays used, so send the corrected rows under another.

        >>> bad = sky.ingest("optical", {"id": [9], "ra": [1.0], "dec": [2.0], "mag": [-99.0]})
        >>> _ = sky.retract("optical", bad.key)
        >>> sky.search("optical").count(), sky.search("optical", at=bad.version).count()
        (3, 4)
        """
        with Call("retract", self._seconds(timeout), self._progress) as call:
            return self._open().retract(text("catalog", catalog), text("key", key), call)

    def retain(self, catalog: str, days: Any, *, timeout: float | None = None) -> int:
        """Has each batch retracted within a minute of its being so many `days` old.

        `days` may be a fraction, and `None` ends this. Batches that are older already go at once.
        The catalog's objects stay. It returns the new version.

        >>> _ = sky.retain("optical", days=400)
        >>> sky.catalogs()[-1].retention_days
        400.0
        """
        days = None if days is None else _arguments.measure("days", days, "day")
        with Call("retain", self._seconds(timeout), self._progress) as call:
            return self._open().retain(text("catalog", catalog), days, call)

    def withdraw(
        self, catalog: str, ids: Any, *, key: str | None = None, timeout: float | None = None
    ) -> int:
        """Takes rows out of a catalog, atomically, and returns the first version without them.

        Older versions and receipts keep the rows, so their space is freed when those expire. To
        correct rows instead, give `ingest` the new ones with `upsert=True`.

        Args:
            ids: Up to a million integers or strings, as a list, an array or a column. Every row
                that has one of them goes.
            key: The same key with the same ids returns the same version, and changes nothing.
                Batches and withdrawals share their keys. If none is given, one is made.

        Raises:
            NotFound: One of the ids has no row, or there is no such catalog. Nothing was changed.
            Conflict: The key was used for something else.
            OutcomeUnknown: The rows may have been withdrawn. Send the same key again.

        >>> version = sky.withdraw("optical", ids=[1, 3], key="ticket-88")
        >>> sky.search("optical").count(), sky.search("optical", at=version - 1).count()
        (1, 3)
        """
        catalog, ids = text("catalog", catalog), listed_ids("ids", ids)
        key = None if key is None else text("key", key)
        with (
            _batch.spare_key(key) as spare_key,
            Call("withdraw", self._seconds(timeout), self._progress) as call,
        ):
            return self._open().withdraw(catalog, ids, (key, spare_key.text), call)

    def put_regions(
        self,
        catalog: str,
        regions: Mapping[str, Any],
        *,
        key: str | None = None,
        timeout: float | None = None,
    ) -> int:
        """Stores named regions in a set, atomically, and returns the first version with them.

        They replace any that have the same names. `withdraw` removes regions by name, and `Within`
        matches rows with them. A set has versions, an owner and back-ups, as any catalog has.

        Args:
            catalog: The set, which the first call creates.
            regions: For each name, anything that `region=` takes, or the path or address of a FITS
                file, which may be gzipped. That has a MOC or a HEALPix map of probability: a flat
                one with `PROB` in either ordering, or a multi-order one with `UNIQ` and
                `PROBDENSITY`. A map is in equatorial coordinates, and adds up to 1 within 1%.
            key: The same key with the same regions returns the same version, and changes nothing.
                If none is given, one is made.

        Raises:
            InvalidInput: A region is not sound, or `catalog` is not a set. Nothing was changed.
            Conflict: The key was used for something else.
            OutcomeUnknown: The regions may have been stored. Send the same key again.

        >>> version = sky.put_regions("watch", {"ours": skyweave.Cone(10, 20, 0.5)}, key="list-1")
        >>> sky.match("optical", "watch", skyweave.Within()).to_arrow().to_pylist()
        [{'left_id': 1, 'right_id': 'ours', 'credible_level': None}]
        """
        catalog, checked = text("catalog", catalog), checked_regions(regions)
        key = None if key is None else text("key", key)
        with (
            _batch.spare_key(key) as spare_key,
            Call("put regions", self._seconds(timeout), self._progress) as call,
        ):
            return self._open().put_regions(catalog, checked, (key, spare_key.text), call)

    def merge_objects(
        self,
        catalog: str,
        duplicates: Mapping[int, int],
        *,
        key: str | None = None,
        timeout: float | None = None,
    ) -> int:
        """Merges duplicate objects into others, atomically, and returns the version that does so.

        From that version on, each duplicate is gone from `NAME@objects`, and its detections show
        the kept object's id. That object gets the sum of the counts, the wider times and, unless
        its `position` is `"first"`, the mean position by weight. Earlier versions do not change.

        Args:
            catalog: The catalog of the detections.
            duplicates: For the `object_id` of each duplicate, that of the object to keep.
            key: The same key with the same pairs returns the same version, and changes nothing.
                If none is given, one is made.

        Raises:
            NotFound: One of the ids is no object's. Nothing was changed.
            InvalidInput: An object is both a duplicate and one that is kept.
            Conflict: The key was used for something else.
            OutcomeUnknown: The objects may have been merged. Send the same key again.

        >>> visit = {"id": [71, 72], "ra": [10.0, 10.0004], "dec": [20.0, 20.0]}
        >>> sky.ingest("sources", visit, associate=1.0).objects["object_id"].to_pylist()
        [1, 2]
        >>> version = sky.merge_objects("sources", {2: 1}, key="dedup-412")
        >>> sky.search("sources").to_arrow()["object_id"].to_pylist()
        [1, 1]
        """
        catalog, pairs = text("catalog", catalog), association.pairs_in(duplicates)
        key = None if key is None else text("key", key)
        with (
            _batch.spare_key(key) as spare_key,
            Call("merge objects", self._seconds(timeout), self._progress) as call,
        ):
            return self._open().merge_objects(catalog, pairs, (key, spare_key.text), call)

    def drop(self, catalog: str, *, timeout: float | None = None) -> int:
        """Drops a catalog, atomically, and returns the first version without it.

        Its name is free at once. Older versions keep it, so its space is freed when they expire.

        >>> _ = sky.drop("infrared")
        >>> [catalog.name for catalog in sky.catalogs()]
        ['optical']
        """
        with Call("drop", self._seconds(timeout), self._progress) as call:
            return self._open().drop(text("catalog", catalog), call)

    def rename(self, name: str, new: str, *, timeout: float | None = None) -> int:
        """Gives a saved result another name, atomically, and returns the first version with it.

        >>> _ = sky.search("optical").save("vera~try3")
        >>> _ = sky.rename("vera~try3", "vera~candidates")
        >>> sky.search("vera~candidates").count()
        3
        """
        with Call("rename", self._seconds(timeout), self._progress) as call:
            return self._open().rename(text("name", name), text("new", new), call)

    def share(
        self, table: str, user: str, *, write: bool = False, timeout: float | None = None
    ) -> int:
        """Lets `user`, or `skyweave.EVERYONE`, read a table of yours. It returns the new version.

        With `write=True` they may also append, change its columns, replace and retract.

        >>> _ = sky.search("optical").save("vera~candidates")
        >>> _ = sky.share("vera~candidates", "ada")
        >>> sky.catalogs()[-1].shared_with
        {'ada': 'read'}
        """
        table, user, write = text("table", table), text("user", user), flag("write", write)
        with Call("share", self._seconds(timeout), self._progress) as call:
            return self._open().share(table, user, write, call)

    def unshare(self, table: str, user: str, *, timeout: float | None = None) -> int:
        """Takes back what `share` gave `user`, for all versions. It returns the new version.

        It is refused if it would hide nothing: if the table is shared only with others, or with
        everyone. Outside the private spaces it takes back only the right to write.

        >>> _ = sky.search("optical").save("vera~candidates")
        >>> _ = sky.share("vera~candidates", skyweave.EVERYONE)
        >>> _ = sky.unshare("vera~candidates", skyweave.EVERYONE)
        >>> sky.catalogs()[-1].shared_with
        {}
        """
        with Call("unshare", self._seconds(timeout), self._progress) as call:
            return self._open().share(text("table", table), text("user", user), None, call)

    def transfer(self, table: str, user: str, *, timeout: float | None = None) -> int:
        """Makes `user` the owner of a table that is not private. It returns the new version.

        >>> _ = sky.transfer("optical", "archive")
        >>> sky.catalogs()[-1].owner
        'archive'
        """
        with Call("transfer", self._seconds(timeout), self._progress) as call:
            return self._open().transfer(text("table", table), text("user", user), call)

    def space(self, user: str | None = None, *, timeout: float | None = None) -> Space:
        """How full your private space is or, with the admin right, that of any `user`.

        >>> sky.space("vera")
        Space(user='vera', used_bytes=0, quota_bytes=1073741824)
        """
        with Call("space", self._seconds(timeout), self._progress) as call:
            return Space(*self._open().space(None if user is None else text("user", user), call))

    def set_quota(self, user: str, bytes: int, *, timeout: float | None = None) -> int:
        """Sets how much the space of `user` may hold, or that of `skyweave.EVERYONE` else.

        It takes the admin right, and returns the new version.

        >>> _ = sky.set_quota("vera", 20 * 10**9)
        >>> sky.space("vera").quota_bytes
        20000000000
        """
        user, bytes = text("user", user), integer("bytes", bytes, 0, 2**63)
        with Call("set_quota", self._seconds(timeout), self._progress) as call:
            return self._open().set_quota(user, bytes, call)

    def expire(self, before: At, *, timeout: float | None = None) -> int:
        """Forgets the versions before one for good, and returns the oldest that is now kept.

        A cluster does this by itself after 30 days. An embedded store keeps every version until
        told, and frees the space when it is next opened. `before` may be a time, as `at` may.

        >>> version = sky.drop("infrared")
        >>> sky.expire(before=version) == version
        True
        """
        if (oldest := _times.checked(before, "before")) is None:
            raise _arguments.wrong("before", before, "give a version or a time")
        with Call("expire", self._seconds(timeout), self._progress) as call:
            return self._open().expire(_times.version_at(oldest, self._open(), call), call)

    def close(self) -> None:
        """Lets go of the store. Calls under way, and results already made, go on working."""
        self._native, self._outbox = None, Outbox()

    def __enter__(self) -> Sky:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<Sky {self._place!r}{', closed' if self._native is None else ''}>"

    def _repr_html_(self) -> str:
        try:
            catalogs = self.catalogs(timeout=_GLANCE_SECONDS)
        except Error as error:
            return _html.card("Sky", f"{self._place}: {error}")
        note = self._place if catalogs else f"{self._place}, with no catalogs yet"
        return _html.card("Sky", note, catalogs._repr_html_())

    def _open(self) -> _native.Sky:
        if (native := self._native) is None:
            raise InvalidInput(f"{self._place} was closed; open it again")
        return native

    def _seconds(self, timeout: object) -> float | None:
        return self._timeout if timeout is None else timeout_seconds(timeout)

    def _shows(self, progress: object) -> bool | None:
        return self._progress if progress is None else flag("progress", progress)

    def _names_in(self, name: str, call: Call) -> Names:
        return Names(*self._open().roles_to_join(name, call))

    def _ask(
        self,
        label: str,
        question: Question | Statement | Grouping,
        uploads: list[Upload],
        allow_partial: object,
        timeout: object,
        progress: object,
        skip_invalid: object = False,
    ) -> Result:
        allow_partial = flag("allow_partial", allow_partial)
        limits = (label, self._seconds(timeout), self._shows(progress))
        native = self._open()
        with Call(*limits) as call, ExitStack() as stack:
            question = question._replace(at=_times.version_at(question.at, native, call))
            given = [table for _, table, _ in uploads]
            purpose = "match" if isinstance(question, Question) else "sql"
            send = partial(sending, call=call, purpose=purpose, skip_invalid=skip_invalid)
            sent = {
                upload[0]: stack.enter_context(send(*upload, later=given[number + 1 :]))
                for number, upload in enumerate(uploads)
            }
            tables = [table for table, _ in sent.values()]
            if isinstance(question, Question):
                check_distinct(uploads, tables)
            answer = native.query(question, tables, allow_partial, call)
        for table in given:
            answer = answer.made_from(table._answer) if isinstance(table, Result) else answer
        pairing = question.pairing if isinstance(question, Question) else None
        pairing = None if pairing and pairing.credible_level else pairing
        radius = pairing and (math.inf if pairing.radius_arcsec is None else pairing.radius_arcsec)
        result = Result(answer, *limits, radius)
        result._way_to_read = self._way_to_read
        if skip_invalid:
            result._skipped = {side: skipped for side, (_, skipped) in sent.items()}
        return result
