"""Pictures of a catalog's density and of a match's separations. Only these need matplotlib."""

from collections.abc import Iterable

import pyarrow as pa

from skyweave import _native

try:
    import matplotlib.pyplot as plt
    import numpy as np
    from matplotlib.axes import Axes
    from matplotlib.colors import LogNorm
    from matplotlib.ticker import LogLocator, NullFormatter
except ImportError as cause:
    raise ImportError("plots need matplotlib; run `pip install matplotlib`") from cause

_SPHERE_SQUARE_DEGREES = 4 * np.pi * np.degrees(1) ** 2


def density(counts: pa.Table, order: int, title: str, ax: Axes | None) -> Axes:
    """Draws the `rows` of each `cell` of `order`, with east to the left, as on the sky."""
    if ax is None:
        ax = plt.figure(figsize=(9, 6.2), layout="constrained").add_subplot(projection="mollweide")
    cells = 12 * 4**order
    per_square_degree = np.zeros(cells)
    per_square_degree[counts["cell"].to_numpy()] = counts["rows"].to_numpy()
    per_square_degree *= cells / _SPHERE_SQUARE_DEGREES

    # Pixels are a third of a cell wide, or less, so that no cell falls between them.
    height = max(360, 10 * 2**order)
    x, y = np.linspace(-180, 180, 2 * height + 1), np.linspace(-90, 90, height + 1)
    middles = [((edges[1:] + edges[:-1]) / 2).tolist() for edges in (-x, y)]
    under = np.frombuffer(_native.cells_of_grid(order, *middles), np.uint64).reshape(height, -1)
    pixels = np.ma.masked_equal(per_square_degree[under], 0)
    scale = LogNorm() if len(counts) else LogNorm(1, 10)
    mesh = ax.pcolormesh(np.radians(x), np.radians(y), pixels, norm=scale, rasterized=True)

    ticks = LogLocator(subs=(1, 3))
    bar = ax.figure.colorbar(mesh, ax=ax, location="bottom", shrink=0.7, ticks=ticks, format="%g")
    bar.ax.xaxis.set_minor_formatter(NullFormatter())
    bar.set_label("rows per square degree")
    meridians, parallels = np.arange(-120, 121, 60), np.arange(-60, 61, 30)
    ax.set_xticks(np.radians(meridians), [f"{-east % 360}°" for east in meridians])
    ax.set_yticks(np.radians(parallels), [f"{dec}°" for dec in parallels])
    for label in ax.get_xticklabels():
        label.set_bbox({"facecolor": "white", "alpha": 0.7, "linewidth": 0, "pad": 1})
    ax.set(title=title, xlabel="RA", ylabel="declination", facecolor="0.92")
    ax.grid(color="0.5", alpha=0.4, linewidth=0.5)
    return ax


def widest_separation(batches: Iterable[pa.RecordBatch]) -> float:
    """The greatest `sep_arcsec`, or 0 if there is none."""
    each = (batch["sep_arcsec"].drop_null().to_numpy().max(initial=0) for batch in batches)
    return float(max(each, default=0))


def separations(
    batches: Iterable[pa.RecordBatch], radius_arcsec: float, bins: int, title: str, ax: Axes | None
) -> Axes:
    """Draws a histogram of `sep_arcsec`, a batch at a time."""
    # A histogram needs some width, even if the match had none.
    counts, edges = np.histogram([], bins, (0, radius_arcsec or 1))
    for batch in batches:
        counts += np.histogram(batch["sep_arcsec"].drop_null().to_numpy(), edges)[0]
    if ax is None:
        ax = plt.figure(layout="constrained").add_subplot()
    ax.stairs(counts, edges, fill=True)
    ax.set(xlabel="separation (arcsec)", ylabel="pairs", xlim=edges[[0, -1]])
    ax.set_title(f"{title}: {counts.sum():,} pairs")
    return ax
