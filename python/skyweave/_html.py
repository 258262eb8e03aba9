"""What a notebook shows for a store, its catalogs, a receipt or a result. Every text is escaped."""

from collections.abc import Iterable, Sequence
from html import escape

import pyarrow as pa

from skyweave._frames import unit_of

_MOST_ROWS = 40


def card(title: str, note: str, *tables: str) -> str:
    """A heading and a line of text, over any tables."""
    return f"<div><p><b>{escape(title)}</b><br>{escape(note)}</p>{''.join(tables)}</div>"


def table(heading: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    """The first rows, with numbers to the right and text to the left. No rows make no table."""
    rows = list(rows)
    if not rows:
        return ""
    sides = ["right" if isinstance(value, int) else "left" for value in rows[0]]

    def line(tag: str, values: Sequence[object]) -> str:
        texts = (f"{value:,}" if isinstance(value, int) else str(value) for value in values)
        cells = (
            f'<{tag} style="text-align: {side}">{escape(text)}</{tag}>'
            for side, text in zip(sides, texts, strict=True)
        )
        return f"<tr>{''.join(cells)}</tr>"

    body = "".join(line("td", row) for row in rows[:_MOST_ROWS])
    more = f"<p>and {len(rows) - _MOST_ROWS:,} more</p>" if len(rows) > _MOST_ROWS else ""
    return f"<table><thead>{line('th', heading)}</thead><tbody>{body}</tbody></table>{more}"


def columns(schema: pa.Schema) -> str:
    """A table of names, types and units."""
    rows = ((field.name, field.type, unit_of(field) or "") for field in schema)
    return table(("column", "type", "unit"), rows)
