// The Match panel: a form, the histogram of separations as it grows, and the pairs to take away.

import { drawAxes, drawEmpty, linear } from "./chart.js";
import { download } from "./download.js";
import { byId, html, offer, svg } from "./elements.js";
import { brief, counted, exact, rounded, wait } from "./figures.js";
import { ask, linesOf } from "./gateway.js";
import { angles } from "./sphere.js";

/** The browser holds a file until it is whole, and this many pairs are about half a gigabyte. */
const MOST_PAIRS_TO_DOWNLOAD = 10e6;

export class MatchPanel {
  #form = byId("match-form");
  #fields = this.#form.elements;
  #onCone;
  #work = null;
  /** What was last asked, and the gateway's last word on it. */
  #question;
  #tally = null;

  constructor(onCone) {
    this.#onCone = onCone;
    this.#form.oninput = () => this.#noteCone();
    this.#form.onsubmit = (event) => {
      event.preventDefault();
      this.#attempt("The match", (signal) => this.#match(signal));
    };
    byId("match-download").onclick = () =>
      this.#attempt("No file was saved. The download", (signal) => this.#download(signal));
    byId("match-cancel").onclick = () => this.#work?.abort();
    byId("match-all-sky").onclick = () => this.pick(null);
    new ResizeObserver(() => this.#plot()).observe(byId("histogram"));
    this.#noteCone();
  }

  show({ catalogs }, [largest, second]) {
    const names = catalogs.map(({ name }) => name);
    offer(this.#fields.left, names, largest);
    offer(this.#fields.right, names, second ?? largest);
  }

  pick(direction) {
    const { ra, dec } = this.#fields;
    [ra.value, dec.value] = direction
      ? angles(direction).map((angle) => angle.toFixed(3))
      : ["", ""];
    this.#noteCone();
  }

  #noteCone() {
    const fields = [this.#fields.ra, this.#fields.dec, this.#fields.cone_deg];
    const isCone = fields[0].value !== "" || fields[1].value !== "";
    fields.forEach((field) => (field.required = isCone));
    byId("match-all-sky").disabled = !isCone;
    const [ra, dec, radiusDeg] = fields.map((field) => field.valueAsNumber);
    this.#onCone(Number.isNaN(ra + dec + radiusDeg) ? null : { ra, dec, radiusDeg });
  }

  /** Aborting the request is what cancels the work: the gateway stops when its reader has gone. */
  async #attempt(what, work) {
    const setBusy = (isBusy) => {
      byId("match-run").disabled = byId("match-download").disabled = isBusy;
      byId("match-cancel").hidden = byId("match-progress").hidden = !isBusy;
      byId("match-progress").removeAttribute("value");
    };
    const { signal } = (this.#work = new AbortController());
    setBusy(true);
    try {
      await work(signal);
    } catch (problem) {
      const how = signal.aborted ? "was cancelled." : `failed: ${problem.message}`;
      this.#report(html("span", { class: signal.aborted ? "" : "problem" }, `${what} ${how}`));
      if (!this.#tally?.is_whole) this.#tally = null;
      this.#plot();
    }
    setBusy(false);
  }

  async #match(signal) {
    const began = performance.now();
    const given = [...new FormData(this.#form)].filter(([, value]) => value !== "");
    [this.#question, this.#tally] = [Object.fromEntries(given), null];
    byId("match-result").hidden = true;
    this.#report("Matching…");
    this.#plot();
    for await (const tally of linesOf(await ask("match", this.#question, signal))) {
      if (tally.error) throw new Error(tally.error);
      this.#tally = tally;
      byId("match-progress").value = tally.progress;
      this.#report(html("strong", {}, counted(tally.pairs, "pair")), " so far");
      this.#plot();
    }
    if (!this.#tally?.is_whole) throw new Error("its answer broke off");
    this.#conclude(`in ${wait(performance.now() - began)}`);
  }

  async #download(signal) {
    const { version, pairs } = this.#tally;
    const question = { ...this.#question, version, every_column: byId("every-column").checked };
    await download(question, pairs, signal, (done) => (byId("match-progress").value = done));
    this.#conclude("saved");
  }

  #conclude(how) {
    const [{ pairs, version }, { left, right }] = [this.#tally, this.#question];
    const isTooMany = pairs > MOST_PAIRS_TO_DOWNLOAD;
    const remedy = isTooMany ? " For a file of so many, use skyweave match." : "";
    const what = html("div", {}, `${left} × ${right}, at version ${exact(version)}.${remedy}`);
    this.#report(html("strong", {}, counted(pairs, "pair")), ` ${how}`, what);
    byId("match-result").hidden = isTooMany;
  }

  #report(...parts) {
    byId("match-outcome").replaceChildren(...parts);
  }

  #plot() {
    const chart = byId("histogram");
    if (!this.#tally?.pairs) return drawEmpty(chart, "The separations will be plotted here");
    const [{ bins }, radius] = [this.#tally, Number(this.#question.radius_arcsec) || 1];
    const [across, up] = [linear(radius, rounded), linear(Math.max(...bins), brief, 1)];
    const { x, y } = drawAxes(chart, across, up, "separation, arcsec");
    const step = radius / bins.length;
    const bar = (pairs, bin) => {
      const range = `${rounded(bin * step)}″ to ${rounded((bin + 1) * step)}″`;
      const box = {
        x: x(bin * step),
        y: y(pairs),
        width: 0.86 * (x(step) - x(0)),
        height: y(0) - y(pairs),
      };
      return svg(
        "rect",
        { class: "bar", ...box },
        svg("title", {}, `${counted(pairs, "pair")} from ${range}`),
      );
    };
    chart.append(...bins.map(bar));
  }
}
