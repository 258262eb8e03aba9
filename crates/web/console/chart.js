// Axes for a chart in SVG, which is drawn to fit its element.

import { svg } from "./elements.js";

const BORDER_PIXELS = { left: 46, right: 12, top: 20, bottom: 34 };

/** From 0 to `high`, with about four round ticks that are at least `leastStep` apart. */
export function linear(high, name, leastStep = 0) {
  const rough = Math.max(leastStep, high / 5);
  const decade = 10 ** Math.floor(Math.log10(rough));
  const step = decade * [1, 2, 5, 10].find((multiple) => multiple * decade >= rough);
  const ticks = Array.from({ length: high / step + 1.001 }, (_, count) => count * step);
  return { ticks, name, fraction: (value) => value / high };
}

/** Over the whole decades that hold `low` and `high`. */
export function logarithmic(low, high, name) {
  const first = Math.floor(Math.log10(low));
  const decades = Math.max(1, Math.ceil(Math.log10(high)) - first);
  const ticks = Array.from({ length: decades + 1 }, (_, count) => 10 ** (first + count));
  return { ticks, name, fraction: (value) => (Math.log10(value) - first) / decades };
}

/** Empties `chart` but for its axes, and gives the functions from values to its pixels. */
export function drawAxes(chart, across, up, caption) {
  const { left, right, top, bottom } = BORDER_PIXELS;
  // A hidden chart has no room even for its borders.
  const end = Math.max(left, chart.clientWidth - right);
  const floor = Math.max(top, chart.clientHeight - bottom);
  const x = (value) => left + across.fraction(value) * (end - left);
  const y = (value) => floor - up.fraction(value) * (floor - top);
  const text = (words, x, y, anchor) => svg("text", { x, y, "text-anchor": anchor }, words);
  chart.replaceChildren(
    svg("path", {
      class: "grid",
      d: up.ticks.map((tick) => `M${left} ${y(tick)}H${end}`).join(""),
    }),
    ...up.ticks.map((tick) => text(up.name(tick), left - 6, y(tick) + 4, "end")),
    ...across.ticks.map((tick) => text(across.name(tick), x(tick), floor + 15, "middle")),
    text(caption, (left + end) / 2, floor + 31, "middle"),
  );
  return { x, y };
}

export function drawEmpty(chart, why) {
  chart.replaceChildren(svg("text", { x: "50%", y: "50%", "text-anchor": "middle" }, why));
}
