// Reading an angle as people type or paste it. All of the text is understood, or it is refused.

/** Each unit's size in milliarcseconds, and its spellings. Hours are for an RA alone. */
const UNITS = {
  mas: [1, /^(mas|milliarcsec(ond)?s?)$/],
  arcsec: [1000, /^("|as|asec|arc ?sec(ond)?s?)$/],
  arcmin: [60_000, /^('|amin|arc ?min(ute)?s?)$/],
  deg: [3_600_000, /^(°|d|deg(ree)?s?)$/],
  hour: [54_000_000, /^(h|hours?)$/],
  rad: [648_000_000 / Math.PI, /^rad(ian)?s?$/],
};

/** What papers and word processors put in place of the keyboard's characters. */
const LOOKALIKES = [
  [/[−‐‑‒–—]/g, "-"],
  [/[′’‘]/g, "'"],
  [/[″”“]|''/g, '"'],
  [/[º˚]/g, "°"],
  [/\s+/g, " "],
];

const LAST = String.raw`(\d\d?(?:\.\d*)?)`;
const DECIMAL = /^((?:\d+\.?\d*|\.\d+)(?:e[+-]?\d+)?) ?([a-z°'"][a-z ]*)?$/;

/** Ways to write sixtieths, and the unit of the first part if the way says it. */
const SEXAGESIMAL = [
  [String.raw`(\d+):(?:(\d\d?):)?${LAST}`],
  // Two numbers with only a space between them may be an RA and a declination.
  [String.raw`(\d+) (\d\d?) ${LAST}`],
  [String.raw`(\d+) ?h ?(\d\d?) ?m ?${LAST} ?s?`, "hour"],
  [String.raw`(\d+) ?h ?()${LAST} ?m?`, "hour"],
  [String.raw`(\d+) ?[d°] ?(\d\d?) ?m ?${LAST} ?[s"]?`, "deg"],
  [String.raw`(\d+) ?[d°] ?(\d\d?) ?' ?${LAST} ?"?`, "deg"],
  [String.raw`(\d+) ?[d°] ?()${LAST} ?[m']?`, "deg"],
].map(([pattern, unit]) => [new RegExp(`^${pattern}$`), unit]);

/**
 * The angle in `text`, in the field's `unit`, which is also that of a bare number.
 *
 * A field with `sixtieths` takes `17:45:37`, whose first part is then in that unit. The error that
 * is thrown has a message for the user, which shows the field's `examples`.
 */
export function readAngle(text, { unit, sixtieths, examples }) {
  const refuse = (cause) => {
    throw new Error(`${cause} Write it as in ${examples}.`);
  };
  const plain = LOOKALIKES.reduce((so, [odd, usual]) => so.replace(odd, usual), text);
  const [, sign, body] = /^([+-]?) ?(.*)$/.exec(plain.trim().toLowerCase());
  if (body.includes(",")) refuse("A comma may mark decimals, thousands or a second number.");
  if (sixtieths === "deg" && /[\d.] ?S$/.test(plain.trim())) refuse("An S may mean seconds or south.");

  const [value, given] =
    (sixtieths && sexagesimal(body, sixtieths, refuse)) || decimal(body, unit, refuse);
  if (given === "hour" && sixtieths !== "hour") refuse("Only an RA can be in hours.");
  if (given === "hour" && (value >= 24 || sign === "-")) refuse("Hours run from 0 to 24.");
  const [from, to] = [UNITS[given][0], UNITS[unit][0]];
  // One operation with a whole ratio, so that 100 mas is the very number that 0.1 is.
  return (sign === "-" ? -1 : 1) * (from >= to ? value * (from / to) : value / (to / from));
}

function decimal(body, usualUnit, refuse) {
  const [, number, spelling] = DECIMAL.exec(body) ?? refuse("This is not one angle.");
  const isSpelled = (name) => UNITS[name][1].test(spelling);
  const unit = spelling ? Object.keys(UNITS).find(isSpelled) : usualUnit;
  return [Number(number), unit ?? refuse(`The unit “${spelling}” is not known.`)];
}

function sexagesimal(body, usualUnit, refuse) {
  const [pattern, unit = usualUnit] = SEXAGESIMAL.find(([way]) => way.test(body)) ?? [];
  if (!pattern) return null;
  const [whole, minutes, seconds = 0] = pattern.exec(body).slice(1).filter(Boolean).map(Number);
  if (minutes >= 60 || seconds >= 60) refuse("Minutes and seconds must be under 60.");
  return [whole + minutes / 60 + seconds / 3600, unit];
}
