// The Match panel's form: the question that it asks, or what is wrong with each of its fields.

import { readAngle } from "./angle.js";
import { remember } from "./choices.js";
import { byId } from "./elements.js";
import { angles } from "./sphere.js";

const USUAL_CONE_DEG = 5;
const CONE = ["ra", "dec", "cone_deg"];
const SYMBOLS = { arcsec: "″", deg: "°" };

const ANGLES = {
  radius_arcsec: {
    label: "Radius",
    unit: "arcsec",
    range: [0, 3600],
    examples: "1.5, 500mas or 2arcmin",
    missing: "A match needs one.",
  },
  ra: {
    label: "RA",
    unit: "deg",
    sixtieths: "hour",
    range: [-360, 720],
    examples: "266.4 or 17:45:37",
    missing: "The cone needs a centre. Type one, click the map, or press All sky.",
  },
  dec: {
    label: "Dec",
    unit: "deg",
    sixtieths: "deg",
    range: [-90, 90],
    examples: "-28.9 or -28:56:10",
    missing: "The cone needs a centre. Type one, click the map, or press All sky.",
  },
  cone_deg: {
    label: "Cone",
    unit: "deg",
    range: [0, 180],
    examples: "0.5 or 30arcmin",
    missing: "The cone needs a radius. Type one, or press All sky.",
  },
};

const shown = (name, value) => `${Number(value.toPrecision(9))}${SYMBOLS[ANGLES[name].unit]}`;

/** A question in words, so that a result says what it is the result of. */
export function describe(question) {
  const { left, right, find, ra } = question;
  const [radius, ...cone] = Object.keys(ANGLES).map((name) => shown(name, question[name] ?? 0));
  const kind = { all: "all pairs", nearest: "the nearest", mutual: "mutual nearest" }[find];
  const where = ra === undefined ? "all sky" : `${cone[2]} around RA ${cone[0]}, Dec ${cone[1]}`;
  return `${left} × ${right}, ${kind} within ${radius}, ${where}`;
}

export class QuestionForm {
  fields = byId("match-form").elements;

  /** Centres the cone on a direction, or removes it. */
  pick(direction) {
    const { ra, dec, cone_deg: cone } = this.fields;
    [ra.value, dec.value, cone.value] = direction
      ? [...angles(direction).map((angle) => angle.toFixed(3)), cone.value || USUAL_CONE_DEG]
      : ["", "", ""];
    [ra, dec, cone].forEach(remember);
  }

  get hasCone() {
    return CONE.some((name) => this.fields[name].value.trim());
  }

  /**
   * The angles that can be read, and the whole question if all of them can.
   *
   * Text that is half typed is no mistake, so a problem is first shown when the form `isSent`.
   */
  read(isSent = false) {
    const names = ["radius_arcsec", ...(this.hasCone ? CONE : [])];
    const [values, problems] = [{}, {}];
    for (const name of names) {
      try {
        values[name] = this.#angle(name);
      } catch (problem) {
        problems[name] = problem.message;
      }
    }
    for (const name of Object.keys(ANGLES)) this.#note(name, values[name], problems[name], isSent);
    const [wrong] = Object.keys(problems);
    if (wrong && isSent) this.fields[wrong].focus();
    const [left, right, find] = ["left", "right", "find"].map((name) => this.fields[name].value);
    return { values, question: wrong ? null : { left, right, find, ...values } };
  }

  #angle(name) {
    const [text, { range, missing }] = [this.fields[name].value, ANGLES[name]];
    if (!text.trim()) throw new Error(missing);
    const [value, [least, most]] = [readAngle(text, ANGLES[name]), range];
    if (value >= least && value <= most) return value;
    throw new Error(`It must be from ${shown(name, least)} to ${shown(name, most)}.`);
  }

  /** Says beside a field what its text was converted to, or why it is refused. */
  #note(name, value, problem, isSent) {
    const field = this.fields[name];
    const isConverted = value !== undefined && value !== Number(field.value);
    byId(`${name}-reading`).textContent = isConverted ? shown(name, value) : "";
    const isRefused = Boolean(problem) && (isSent || field.ariaInvalid === "true");
    field.ariaInvalid = String(isRefused);
    const [note, text] = [byId(`${name}-problem`), `${ANGLES[name].label}: ${problem}`];
    // A screen reader reads it out whenever it is set.
    if (!isRefused || note.textContent !== text) note.textContent = isRefused ? text : "";
  }
}
