// Directions as unit vectors in ICRS, and the frames that they can be read in.

export const RADIANS = Math.PI / 180;

export function vector(longitudeDeg, latitudeDeg) {
  const [longitude, latitude] = [longitudeDeg * RADIANS, latitudeDeg * RADIANS];
  const across = Math.cos(latitude);
  return [across * Math.cos(longitude), across * Math.sin(longitude), Math.sin(latitude)];
}

/** Longitude from 0 to 360, and latitude, in degrees. */
export function angles([x, y, z]) {
  return [(Math.atan2(y, x) / RADIANS + 360) % 360, Math.atan2(z, Math.hypot(x, y)) / RADIANS];
}

const dot = (a, b) => a[0] * b[0] + a[1] * b[1] + a[2] * b[2];
const cross = ([a, b, c], [x, y, z]) => [b * z - c * y, c * x - a * z, a * y - b * x];

class Frame {
  /** `origin` is at longitude and latitude 0, and a map has `middleDeg` in its middle. */
  constructor(origin, pole, middleDeg = 0, nameLongitude = (degrees) => `${degrees}°`) {
    Object.assign(this, { middleDeg, nameLongitude, axes: [origin, cross(pole, origin), pole] });
  }

  fromIcrs(direction) {
    return this.axes.map((axis) => dot(axis, direction));
  }

  toIcrs([x, y, z]) {
    const [a, b, c] = this.axes;
    return [
      a[0] * x + b[0] * y + c[0] * z,
      a[1] * x + b[1] * y + c[1] * z,
      a[2] * x + b[2] * y + c[2] * z,
    ];
  }
}

export const FRAMES = {
  equatorial: new Frame([1, 0, 0], [0, 0, 1], 180, (degrees) => `${degrees / 15}h`),
  galactic: new Frame(vector(266.404988, -28.936178), vector(192.859478, 27.128252)),
};

/** Points round the edge of a cone. */
export function circle({ ra, dec, radiusDeg }) {
  const about = new Frame(vector(ra, dec - 90), vector(ra, dec));
  return Array.from({ length: 361 }, (_, turn) => about.toIcrs(vector(turn, 90 - radiusDeg)));
}
