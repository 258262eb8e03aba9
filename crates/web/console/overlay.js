// What is drawn over the map in lines: the grid, the cone, and rings round specks too small to see.

import { SQUARE_DEGREES_PER_KEY, vectorOf } from "./healpix.js";
import { circle, vector } from "./sphere.js";

/** Unreachable sky that covers fewer pixels than this could be overlooked. */
const SPECK_PIXELS = 12;

const steps = (from, to, step) =>
  Array.from({ length: (to - from) / step + 1 }, (_, count) => from + count * step);

function trace(pen, pixels, longestStep = Infinity) {
  pen.beginPath();
  pixels.forEach(([left, top], index) => {
    const isWrapped = index > 0 && Math.abs(left - pixels[index - 1][0]) > longestStep;
    pen[isWrapped ? "moveTo" : "lineTo"](left, top);
  });
  pen.stroke();
}

export function drawGrid(pen, view) {
  Object.assign(pen, { strokeStyle: "#b4c8f030", lineWidth: 1 });
  for (const east of steps(-180, 180, 30)) {
    trace(
      pen,
      steps(-90, 90, 1).map((latitude) => view.pixelAt(east, latitude)),
    );
  }
  for (const latitude of steps(-60, 60, 30)) {
    trace(
      pen,
      [-180, 180].map((east) => view.pixelAt(east, latitude)),
    );
  }
  Object.assign(pen, { font: "11px system-ui", fillStyle: "#dfe6f3", strokeStyle: "#090d1699" });
  Object.assign(pen, { lineWidth: 2.5, lineJoin: "round" });
  for (const east of steps(-120, 120, 60)) {
    const name = view.frame.nameLongitude((view.frame.middleDeg + east + 360) % 360);
    const [left, top] = view.pixelAt(east, 30);
    pen.strokeText(name, left + 4, top - 4);
    pen.fillText(name, left + 4, top - 4);
  }
  Object.assign(pen, { fillStyle: "#8f9cb6", textAlign: "right" });
  for (const latitude of steps(-60, 60, 30)) {
    const name = `${["−", "", "+"][Math.sign(latitude) + 1]}${Math.abs(latitude)}°`;
    const [left, top] = view.pixelAt(180, latitude);
    // A label that does not fit beside the rim goes over it, for without its sign it would be wrong.
    if (left >= 0) pen.fillText(name, Math.max(left - 6, pen.measureText(name).width), top + 4 - latitude / 12);
  }
}

export function drawCone(pen, view, cone) {
  const edge = circle(cone).map((direction) => view.pixelOf(direction));
  const [left, top] = view.pixelOf(vector(cone.ra, cone.dec));
  for (const [strokeStyle, lineWidth] of [
    ["#090d16", 3.5],
    ["#ffffff", 1.5],
  ]) {
    Object.assign(pen, { strokeStyle, lineWidth });
    trace(pen, edge, view.scale / 4);
    trace(pen, [
      [left - 3, top],
      [left + 3, top],
    ]);
    trace(pen, [
      [left, top - 3],
      [left, top + 3],
    ]);
  }
}

/** `ends` has the first key of each range, and then the key after its last. */
export function drawSpecks(pen, view, ends, strokeStyle) {
  Object.assign(pen, { strokeStyle, lineWidth: 1.5 });
  const pixelsPerKey = view.pixelsPerSquareDegree() * SQUARE_DEGREES_PER_KEY;
  for (let index = 0; index < ends.length; index += 2) {
    const [start, end] = [ends[index], ends[index + 1]];
    if ((end - start) * pixelsPerKey > SPECK_PIXELS) continue;
    pen.beginPath();
    pen.arc(...view.pixelOf(vectorOf((start + end) / 2)), 3.5, 0, 2 * Math.PI);
    pen.stroke();
  }
}
