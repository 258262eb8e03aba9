// NESTED HEALPix. A key here is of order 24, which is the deepest that a double holds whole.

const ORDER = 24;
const SIDE = 2 ** ORDER;
const KEYS_PER_FACE = SIDE * SIDE;

/** The gateway's keys, of order 29, are this many to one of these. */
export const FINE_KEYS_PER_KEY = 4 ** (29 - ORDER);
export const SQUARE_DEGREES_PER_KEY = 129600 / Math.PI / (12 * KEYS_PER_FACE);

export const keysPerCell = (order) => 4 ** (ORDER - order);

/** Each number of 12 bits, with a zero before every bit. */
const SPREAD = Int32Array.from({ length: 4096 }, (_, bits) => parseInt(bits.toString(2), 4));
const spread = (bits) => SPREAD[bits >> 12] * SIDE + SPREAD[bits & 4095];
const keyIn = (face, x, y) => face * KEYS_PER_FACE + spread(x) + 2 * spread(y);

/** The key of a unit vector. */
export function keyOf(x, y, z) {
  const quarters = (Math.atan2(y, x) / (Math.PI / 2) + 4) % 4;
  if (Math.abs(z) <= 2 / 3) {
    // Two families of straight lines cross the belt, one rising and one falling.
    const rising = Math.floor(SIDE * (0.5 + quarters - 0.75 * z));
    const falling = Math.floor(SIDE * (0.5 + quarters + 0.75 * z));
    const east = rising >> ORDER;
    const west = falling >> ORDER;
    const face = east === west ? 4 + (east % 4) : east < west ? east : 8 + west;
    return keyIn(face, falling % SIDE, SIDE - 1 - (rising % SIDE));
  }
  const quarter = Math.floor(quarters);
  const fromPole = SIDE * Math.sqrt(3 * Math.max(0, 1 - Math.abs(z)));
  const east = Math.min(SIDE - 1, Math.floor((quarters - quarter) * fromPole));
  const west = Math.min(SIDE - 1, Math.floor((1 - quarters + quarter) * fromPole));
  return z > 0 ? keyIn(quarter, SIDE - 1 - west, SIDE - 1 - east) : keyIn(8 + quarter, east, west);
}

/** The unit vector of a key. */
export function vectorOf(key) {
  const face = Math.floor(key / KEYS_PER_FACE);
  const digits = Array.from(Math.floor(key % KEYS_PER_FACE).toString(4), Number);
  const along = (bit) =>
    (digits.reduce((sum, two) => 2 * sum + ((two >> bit) & 1), 0) + 0.5) / SIDE;
  const row = face >> 2;
  const north = along(0) + along(1) - row;
  const width = Math.min(1, 2 - Math.abs(north));
  const z = width < 1 ? Math.sign(north) * (1 - width ** 2 / 3) : (2 / 3) * north;
  const eighths = 2 * (face % 4) + (row === 1 ? 0 : 1) + (along(0) - along(1)) / width;
  const [angle, across] = [(eighths * Math.PI) / 4, Math.sqrt(1 - z * z)];
  return [across * Math.cos(angle), across * Math.sin(angle), z];
}

/** Which of some rising `starts` is the last that is not after `key`, or -1. */
export function lastAtOrBefore(starts, key) {
  let [low, high] = [0, starts.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (starts[middle] <= key) low = middle + 1;
    else high = middle;
  }
  return low - 1;
}

/** Cells of mixed orders that follow one another over the whole sky, and their rows. */
export class Cells {
  constructor({ version, total_rows: totalRows, orders, rows }) {
    Object.assign(this, { version, totalRows, orders, rows });
    this.starts = new Float64Array(orders.length + 1);
    orders.forEach(
      (order, cell) => (this.starts[cell + 1] = this.starts[cell] + keysPerCell(order)),
    );
  }

  at(key) {
    return lastAtOrBefore(this.starts, key);
  }

  squareDegrees(cell) {
    return keysPerCell(this.orders[cell]) * SQUARE_DEGREES_PER_KEY;
  }

  density(cell) {
    return this.rows[cell] / this.squareDegrees(cell);
  }
}
