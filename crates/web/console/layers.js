// What colour each cell is: by its density of rows, or by its order.

import { brief } from "./figures.js";

/** From night to starlight. It has no red, which is kept for sky that is unreachable. */
export const RAMP = ["#111a3d", "#1f3a7d", "#2a6aa8", "#3fa0ba", "#8fcfb5", "#f0dc96", "#fffbea"];
const STOPS = RAMP.map((hex) => [1, 3, 5].map((at) => parseInt(hex.slice(at, at + 2), 16)));
const EMPTY = [7, 10, 18];
/** A catalog in more cells than this is large enough to be seen without rings. */
const MOST_CELLS_TO_RING = 500;

function colour(fraction) {
  const place = Math.min(1, Math.max(0, fraction)) * (STOPS.length - 1);
  const stop = Math.min(Math.floor(place), STOPS.length - 2);
  return STOPS[stop].map((low, channel) => low + (STOPS[stop + 1][channel] - low) * (place - stop));
}

function layer(cells, colourOf, legend, hasEdges) {
  const colours = new Uint8ClampedArray(3 * cells.orders.length);
  cells.orders.forEach((_, cell) => colours.set(colourOf(cell), 3 * cell));
  return { cells, colours, legend, hasEdges };
}

export function densityLayer(cells) {
  const densities = Float64Array.from(cells.rows, (_, cell) => cells.density(cell));
  const sorted = densities.filter((density) => density > 0).sort();
  // A few freak cells must not flatten the rest, nor an even sky have its noise stretched.
  const percentile = (fraction) => sorted[Math.floor(fraction * sorted.length)] ?? 1;
  const high = Math.max(percentile(0.999), 3 * percentile(0.5));
  const low = Math.min(percentile(0.01), high / 10);
  const colourOf = (cell) =>
    densities[cell] > 0 ? colour(Math.log(densities[cell] / low) / Math.log(high / low)) : EMPTY;
  const legend = [brief(low), `${brief(high)} rows per deg²`];
  const filled = sorted.length > MOST_CELLS_TO_RING ? [] : [...densities.keys()];
  const rangeOf = (cell) => (densities[cell] > 0 ? [cells.starts[cell], cells.starts[cell + 1]] : []);
  return { ...layer(cells, colourOf, legend, false), specks: filled.flatMap(rangeOf) };
}

export function orderLayer(cells) {
  const orders = [...new Set(cells.orders)];
  const low = Math.min(...orders);
  const high = Math.max(low + 3, ...orders);
  const colourOf = (cell) => colour((cells.orders[cell] - low) / (high - low));
  return layer(cells, colourOf, [`order ${low}`, `${high}`], true);
}
