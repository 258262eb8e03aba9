# A unit survives a product

**The problem.** Any product was taken for a conversion, so the manual's own `3 * a.error` was a thousand times too wide for errors in mas. A match's `where` checked no unit at all, and nothing compared two columns' units.

| option | verdict |
|---|---|
| Convert columns silently | Every statement that already has `/ 1000.0` would be converted twice |
| Take a factor for a conversion if it is nearer to one than to 1 | `10 * radius` in arcminutes would pass for arcseconds |
| **Accept only if some product of the constant factors is the conversion** | Chosen |

Each term carries its size, its powers of bases and the products of its constants. Roots, squares and ratios then need no rules of their own, and nor does `pm * years`.
Only terms with equal powers are checked, so a formula with a physical constant in it, such as `4.74 * pm / parallax`, is left alone. A refusal needs a column that declares its unit.

People fold a multiple into a conversion, as in `0.003 * error` or `diameter / 7200`. Nobody means 7,200 radii, so a factor beyond 100 may be a conversion times a whole number of up to 10.
`30 * diameter` for arcminutes could be either, and is refused.

**A distance that is scaled changes its unit.** Otherwise the remedy for `distance(...) * 3600 < error` would have converted to degrees, and following it would have given a wrong answer.

**Cost.** `206.265 * parallax`, the usual limit for wide binaries, is refused beside arcseconds. It must be written `206265 * parallax / 1000`.
