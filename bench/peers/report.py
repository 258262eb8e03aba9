"""The rounds' figures as Markdown: a table of medians, and Skyweave's lead over scipy."""

from statistics import median


def _first(job):
    return lambda jobs: jobs[job]["wall_s"][0]


def _median(job):
    return lambda jobs: median(jobs[job]["wall_s"])


def _load_and_full(jobs):
    # The first run, because someone who joins once never sees a warm one.
    return jobs["load"]["wall_s"][0] + jobs["full"]["wall_s"][0]


COLUMNS = {
    "load": [_first("load")],
    "load + full": [_load_and_full],
    "full": [_median("full"), _first("full")],
    "field, centre": [_median("field_centre"), _first("field_centre")],
    "field, high": [_median("field_high"), _first("field_high")],
    "visit": [_median("visit"), _first("visit")],
    "worst visit": [lambda jobs: max(jobs["visit"]["wall_s"])],
    "peak GB": [lambda jobs: max(job["peak_bytes"] for job in jobs.values()) / 1e9],
}
# What is compared, and how many times faster than scipy Skyweave must be at it.
BARS = {
    "load + full join": (_load_and_full, 5),
    "full join": (_median("full"), 5),
    "median visit": (_median("visit"), 1),
}


def markdown(turns: list[dict]) -> str:
    """Summarise the turns of whole rounds, given in the order in which they were taken."""
    rounds = {}
    for turn in turns:
        rounds.setdefault(turn["peer"], []).append(turn["jobs"])
    lines = [
        f"Wall seconds: median run (first run), each the median of {turns[-1]['round']} round(s).",
        "",
        *_medians(rounds),
    ]
    if {"skyweave", "scipy"} <= rounds.keys():
        lines += ["", *_ratios(rounds["skyweave"], rounds["scipy"])]
    return "\n".join(lines)


def _medians(rounds):
    yield _row("peer", *COLUMNS)
    yield "|---|" + "--:|" * len(COLUMNS)
    for peer, turns in rounds.items():
        yield _row(peer, *(_cell(figures, turns) for figures in COLUMNS.values()))


def _cell(figures, turns):
    main, *bracketed = (_three_digits(median(map(figure, turns))) for figure in figures)
    return main + "".join(f" ({text})" for text in bracketed)


def _ratios(skyweave, scipy):
    yield _row("scipy's time / Skyweave's", "median", "worst round", "bar")
    yield "|---|--:|--:|--:|"
    for name, (figure, bar) in BARS.items():
        # Within a round, so that both saw the machine in much the same state.
        ratios = [
            figure(theirs) / figure(ours) for ours, theirs in zip(skyweave, scipy, strict=True)
        ]
        yield _row(name, f"{median(ratios):.2f}", f"{min(ratios):.2f}", str(bar))


def _three_digits(number):
    return f"{number:.3g}" if number < 100 else f"{number:.0f}"


def _row(*cells):
    return f"| {' | '.join(cells)} |"
