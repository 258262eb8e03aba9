// The Match panel: a form, the histogram of separations as it grows, and the pairs to take away.

import { drawAxes, drawEmpty, linear } from "./chart.js";
import { download } from "./download.js";
import { byId, html, offer, svg } from "./elements.js";
import { brief, counted, exact, rounded, some, wait } from "./figures.js";
import { Refusal, ask, inPlainWords, linesOf } from "./gateway.js";
import { QuestionForm, describe } from "./question.js";

/** The browser holds a file until it is whole, and this many pairs are about half a gigabyte. */
const MOST_PAIRS_TO_DOWNLOAD = 10e6;

export class MatchPanel {
  #form = new QuestionForm();
  #onCone;
  #work = null;
  /** What was last asked, and the gateway's last word on it. */
  #question;
  #tally = null;
  #overview;

  constructor(onCone) {
    this.#onCone = onCone;
    byId("match-form").oninput = byId("match-form").onchange = () => this.#review();
    byId("match-form").onsubmit = (event) => {
      event.preventDefault();
      const question = this.#review(true);
      if (question) this.#attempt("The match", (signal) => this.#match(question, signal));
      else this.#clear("No match was run.");
    };
    byId("match-download").onclick = () =>
      this.#attempt("No file was saved. The download", (signal) => this.#download(signal));
    byId("match-cancel").onclick = () => this.#work?.abort();
    byId("match-all-sky").onclick = () => this.pick(null);
    new ResizeObserver(() => this.#plot()).observe(byId("histogram"));
    this.#review();
  }

  show(overview, [largest, second]) {
    const { catalogs, saved } = (this.#overview = overview);
    const names = [...catalogs.map(({ name }) => name), ...saved];
    const { left, right } = this.#form.fields;
    const before = [left.value, right.value];
    offer(left, names, largest);
    offer(right, names, second ?? largest);
    if (left.value !== before[0] || right.value !== before[1]) this.#review();
  }

  pick(direction) {
    this.#form.pick(direction);
    this.#review();
  }

  /** Reads the form, and offers a download only of the match that the form now describes. */
  #review(isSent = false) {
    const { values, question } = this.#form.read(isSent);
    const { ra, dec, cone_deg: radiusDeg } = values;
    this.#onCone(Number.isNaN(ra + dec + radiusDeg) ? null : { ra, dec, radiusDeg });
    byId("match-all-sky").disabled = !this.#form.hasCone;
    const isDone = Boolean(this.#tally?.is_whole);
    const isSame = JSON.stringify(question) === JSON.stringify(this.#question);
    byId("match-result").hidden = !isDone || !isSame || this.#tally.pairs > MOST_PAIRS_TO_DOWNLOAD;
    byId("match-outdated").hidden = !isDone || isSame;
    return question;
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
      const how = signal.aborted ? "was cancelled." : `failed: ${this.#explain(problem)}`;
      this.#report(html("span", { class: signal.aborted ? "" : "problem" }, `${what} ${how}`));
      if (!this.#tally?.is_whole) this.#tally = null;
      this.#plot();
    }
    setBusy(false);
    this.#review();
  }

  /** A gateway tells of an outage by keys and addresses. The console knows it by its nodes. */
  #explain(problem) {
    const { catalogs, nodes } = this.#overview;
    const { left, right } = this.#question;
    const lost = catalogs.find((of) => [left, right].includes(of.name) && of.unreachable.length);
    const down = nodes.filter(({ usage }) => !usage).map(({ name }) => name);
    if (!problem.isUnavailable || !lost || !down.length) return inPlainWords(problem);
    return `part of ${lost.name} is only on nodes that do not answer: ${some(down)}. Try again once they are back, or choose a cone outside the map's red cells.`;
  }

  async #match(question, signal) {
    const began = performance.now();
    this.#question = question;
    this.#clear("Matching…");
    for await (const tally of linesOf(await ask("match", this.#question, signal))) {
      if (tally.error) throw new Refusal(tally.status, tally.error);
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
    const { pairs, version } = this.#tally;
    const isTooMany = pairs > MOST_PAIRS_TO_DOWNLOAD;
    const remedy = isTooMany ? " For a file of so many, use skyweave match." : "";
    const what = `${describe(this.#question)}, at version ${exact(version)}.${remedy}`;
    this.#report(html("strong", {}, counted(pairs, "pair")), ` ${how}`, html("div", {}, what));
  }

  #clear(text) {
    this.#tally = null;
    this.#review();
    this.#report(text);
    this.#plot();
  }

  #report(...parts) {
    byId("match-outcome").replaceChildren(...parts);
  }

  #plot() {
    const chart = byId("histogram");
    if (!this.#tally?.pairs) return drawEmpty(chart, "The separations will be plotted here");
    const [{ bins }, radius] = [this.#tally, this.#question.radius_arcsec || 1];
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
