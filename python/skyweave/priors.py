"""What is known of a match before any position is looked at."""

from dataclasses import dataclass

from skyweave._arguments import integer, is_instance, measure
from skyweave._motion import positive


@dataclass(frozen=True)
class Prior:
    """Give one of these to `Sky.match` as its `prior`, and each pair gets a probability.

    The answer gains three columns. `sep_sigma` is the separation in standard deviations. `p_match`
    is the probability that the right row is the left row's counterpart, and `p_any` that any of
    the left row's candidates is. Both sides need errors.

    Attributes:
        completeness: The share of the left rows that have a counterpart on the right, up to 1.
        density: The number of right rows per square degree. By default it is measured around
            each left row, among the right rows that pass the match's `where`.
        order: It is measured in the left row's HEALPix pixel of this order. Those of order 8
            are 14 arcminutes wide. From that order on, sky that has no rows is left out.

    >>> xray = {"id": [1], "ra": [10.0], "dec": [20.0]}
    >>> stars = {"id": [7, 8], "ra": [10.0, 10.0], "dec": [20.0003, 19.9993]}
    >>> prior = skyweave.Prior(completeness=0.9, density=5000)
    >>> pairs = skyweave.match(xray, stars, 10, prior=prior, find="best", error=1, right_error=0.1)
    >>> (best,) = pairs.to_arrow().to_pylist()
    >>> best["right_id"], round(best["p_match"], 2), round(best["p_any"], 2)
    (7, 0.93, 1.0)
    """

    completeness: float
    density: float | None = None
    order: int = 8

    def __post_init__(self) -> None:
        share = positive("completeness", self.completeness, "give a share above 0, up to 1", 1)
        object.__setattr__(self, "completeness", share)
        object.__setattr__(self, "order", integer("order", self.order, 0, 29))
        if (density := self.density) is not None:
            if is_instance(density, "astropy.units", "Quantity"):
                density = measure("density", density, "deg-2")
            density = positive("density", density, "give the right rows per square degree")
            object.__setattr__(self, "density", density)
