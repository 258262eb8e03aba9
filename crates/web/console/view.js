// Which direction is at which pixel: Mollweide's equal-area projection, with east to the left.

import { RADIANS, angles } from "./sphere.js";

const MOST_ZOOM = 512;
const BORDER_PIXELS = 2;

const clamp = (value, low, high) => Math.min(high, Math.max(low, value));

/** The projection's plane has the sky in an ellipse from -2 to 2 across, and from -1 to 1 up. */
export class View {
  constructor(frame, width, height, zoom = 1, [x, y] = [0, 0]) {
    const whole = Math.max(1, Math.min(width / 4, height / 2) - BORDER_PIXELS);
    const slack = 1 - 1 / zoom;
    const centre = [clamp(x, -2 * slack, 2 * slack), clamp(y, -slack, slack)];
    Object.assign(this, { frame, width, height, zoom, centre, scale: whole * zoom });
  }

  resized(width, height) {
    return new View(this.frame, width, height, this.zoom, this.centre);
  }

  moved(right, down) {
    const centre = [this.centre[0] - right / this.scale, this.centre[1] + down / this.scale];
    return new View(this.frame, this.width, this.height, this.zoom, centre);
  }

  /** What is at the pixel stays there. */
  zoomed(factor, pixel = [this.width / 2, this.height / 2]) {
    const zoom = clamp(this.zoom * factor, 1, MOST_ZOOM);
    const towards = (fixed, axis) => fixed + ((this.centre[axis] - fixed) * this.zoom) / zoom;
    return new View(this.frame, this.width, this.height, zoom, this.toPlane(pixel).map(towards));
  }

  toPlane([left, top]) {
    const { centre, scale, width, height } = this;
    return [centre[0] + (left - width / 2) / scale, centre[1] - (top - height / 2) / scale];
  }

  fromPlane([x, y]) {
    const { centre, scale, width, height } = this;
    return [width / 2 + (x - centre[0]) * scale, height / 2 - (y - centre[1]) * scale];
  }

  /** A function from a pixel of one row to its direction, or to null if it is off the sky. */
  row(top) {
    const [first, y] = this.toPlane([0, top]);
    const [angle, halfWidth] = [Math.asin(y), 2 * Math.sqrt(1 - y * y)];
    const z = (2 * angle + Math.sin(2 * angle)) / Math.PI;
    const across = Math.sqrt(1 - z * z);
    return (left) => {
      const halfTurns = (first + left / this.scale) / halfWidth;
      if (!(Math.abs(halfTurns) <= 1)) return null;
      const longitude = this.frame.middleDeg * RADIANS - halfTurns * Math.PI;
      return this.frame.toIcrs([across * Math.cos(longitude), across * Math.sin(longitude), z]);
    };
  }

  directionAt([left, top]) {
    return this.row(top)(left);
  }

  pixelOf(direction) {
    const [longitudeDeg, latitudeDeg] = angles(this.frame.fromIcrs(direction));
    return this.pixelAt(((longitudeDeg - this.frame.middleDeg + 540) % 360) - 180, latitudeDeg);
  }

  /** The pixel that is so far east of the map's middle. */
  pixelAt(eastDeg, latitudeDeg) {
    const area = Math.PI * Math.sin(latitudeDeg * RADIANS);
    let angle = 0;
    for (let step = Math.PI / 4; step > 1e-7; step /= 2) {
      angle += 2 * angle + Math.sin(2 * angle) < area ? step : -step;
    }
    return this.fromPlane([(-eastDeg / 90) * Math.cos(angle), Math.sin(angle)]);
  }

  pixelsPerSquareDegree() {
    return (2 * Math.PI * this.scale ** 2) / (129600 / Math.PI);
  }
}
