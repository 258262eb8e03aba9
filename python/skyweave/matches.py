"""What a batch is matched with as it arrives."""

from collections.abc import Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field
from typing import Any, Literal

from skyweave._arguments import text
from skyweave._question import Pairing, Question
from skyweave.priors import Prior


@dataclass(frozen=True)
class Match:
    """One table of a receipt. Give `Sky.ingest` a dict of these as its `match`.

    The table is what `Sky.match` gives for the same arguments and `batch=key`. The batch's rows are
    on the left. The catalog is on the right, as it was when the batch was stored.

    Attributes:
        radius: The greatest separation, as arcseconds or an astropy angle. A string names a column
            of the catalog that gives each of its rows a radius, as in `Sky.match`.
        find: `"all"`, the `k` `"nearest"`, or `"mutual"` nearest.
        k: How many of the nearest, by default 1.
        by: With a column as the radius, `"scaled"` ranks the nearest by separation over radius.
        keep: Which of the batch's rows appear: the `"matched"`, every one (`"left"`), or the
            `"unmatched"`. One with no partner has nulls on the right.
        columns: More columns: `"right_mag"`, `"left_flux"`, `"mag"` for each side that has it,
            `"*"` for all, or `{"left": [...], "right": [...]}`.
        where: A condition in SQL that filters rows before they are matched, or
            `{"left": "...", "right": "..."}`. All the batch's rows are still stored. A term that
            needs both sides, such as `left.mag < right.mag - 1`, is tested on each pair.
        at_epoch: The epoch to which rows are moved, as in `Sky.match`. If the batch was given an
            `epoch`, it is `"left"` by default.
        sigma: Keeps the pairs that are within so many standard deviations, as in `Sky.match`.
        prior: Gives each pair a probability, and lets `find` be `"best"`. See `Prior`.
        catalog: The catalog to match with, if that is not the table's name in the dict. This lets
            one catalog be matched twice.

    >>> from skyweave import Match
    >>> wanted = {
    ...     "optical": Match(1.0, columns="right_mag"),
    ...     "hostless": Match(30, keep="unmatched", catalog="optical"),
    ... }
    >>> visit = {"id": [101, 102], "ra": [10.0, 200.0], "dec": [20.0, -60.0]}
    >>> receipt = sky.ingest("night", visit, key="v1", match=wanted)
    >>> receipt.matches["optical"].select(["left_id", "right_mag"]).to_pylist()
    [{'left_id': 101, 'right_mag': 18.5}]
    >>> receipt.matches["hostless"]["left_id"].to_pylist()
    [102]
    """

    radius: Any = None
    _: KW_ONLY
    find: Literal["all", "nearest", "mutual", "best"] = "all"
    k: int | None = None
    by: Literal["separation", "scaled"] = "separation"
    keep: Literal["matched", "left", "unmatched"] = "matched"
    columns: Sequence[str] | Mapping[str, Sequence[str]] | None = None
    where: str | Mapping[str, str] | None = None
    at_epoch: Any = None
    sigma: float | None = None
    prior: Prior | None = None
    catalog: str | None = None
    _question: Question = field(init=False, repr=False, compare=False)

    def __post_init__(self) -> None:
        right = "" if self.catalog is None else text("catalog", self.catalog)
        chosen = self.radius, self.find, self.k, self.keep
        pairing = Pairing.checked(right, *chosen, self.at_epoch, self.sigma, self.prior, self.by)
        question = Question.checked("", pairing, None, self.columns, self.where, None)
        object.__setattr__(self, "_question", question)

    def _asked(self, name: str) -> Question:
        """What it asks, as the table called `name`."""
        pairing = self._question.pairing
        if self.catalog is None and pairing is not None:
            pairing = pairing._replace(right=name)
        return self._question._replace(pairing=pairing)
