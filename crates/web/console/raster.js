// Painting the sky pixel by pixel, so that the time it takes hardly depends on the number of cells.

import { keyOf, lastAtOrBefore } from "./healpix.js";

const EDGES = { onDark: [190, 215, 245], onLight: [9, 13, 22] };
const HATCHING = [
  [255, 93, 115],
  [140, 24, 48],
];

/** Edges fade out as cells shrink to a few pixels, where they would hide the colour. */
const edgeOpacity = (sidePixels) => Math.min(0.35, Math.max(0, (sidePixels - 2.5) / 20));

/** A canvas of `layer` in `view`. `unreachable` has the starts and ends of ranges of keys, in turn. */
export function rasterise(view, { cells, colours, hasEdges }, unreachable) {
  const width = Math.ceil(view.width * devicePixelRatio) || 1;
  const height = Math.ceil(view.height * devicePixelRatio) || 1;
  const image = new ImageData(width, height);
  const pixels = image.data;
  const blend = (at, colour, opacity) => {
    for (let band = 0; band < 3; band++)
      pixels[at + band] += (colour[band] - pixels[at + band]) * opacity;
  };
  const pixelsPerSquareDegree = view.pixelsPerSquareDegree() * devicePixelRatio ** 2;
  const lastCells = new Int32Array(width).fill(-1);
  let cell = 0;
  for (let top = 0; top < height; top++) {
    const directionAt = view.row((top + 0.5) / devicePixelRatio);
    for (let left = 0; left < width; left++) {
      const direction = directionAt((left + 0.5) / devicePixelRatio);
      if (!direction) continue;
      const key = keyOf(direction[0], direction[1], direction[2]);
      if (key < cells.starts[cell] || key >= cells.starts[cell + 1]) cell = cells.at(key);
      const at = 4 * (top * width + left);
      for (let band = 0; band < 3; band++) pixels[at + band] = colours[3 * cell + band];
      pixels[at + 3] = 255;
      if (hasEdges && (lastCells[left] !== cell || lastCells[left - 1] !== cell)) {
        const edge = colours[3 * cell + 1] < 140 ? EDGES.onDark : EDGES.onLight;
        blend(at, edge, edgeOpacity(Math.sqrt(cells.squareDegrees(cell) * pixelsPerSquareDegree)));
      }
      lastCells[left] = cell;
      if (unreachable.length && lastAtOrBefore(unreachable, key) % 2 === 0) {
        blend(at, HATCHING[((left + top) / devicePixelRatio) % 6 < 3 ? 0 : 1], 0.9);
      }
    }
  }
  const canvas = new OffscreenCanvas(width, height);
  canvas.getContext("2d").putImageData(image, 0, 0);
  return canvas;
}
