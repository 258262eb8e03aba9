// The Tonight panel: the visits that any gateway has committed, and how long their senders waited.

import { drawAxes, drawEmpty, linear, logarithmic } from "./chart.js";
import { recalled, remember } from "./choices.js";
import { byId, html, offer, showFigures, svg } from "./elements.js";
import { ago, brief, exact, wait } from "./figures.js";
import { askJson } from "./gateway.js";

const MOST_LISTED = 100;
const SHORTEST_PLOTTED_MS = 0.1;

const percentile = (sorted, fraction) => sorted[Math.ceil(fraction * sorted.length) - 1];

export class TonightPanel {
  #catalog = byId("visits-catalog");
  #chart = byId("waits");
  #visits = [];
  #revision;
  #now;

  constructor() {
    this.#catalog.onchange = () => {
      remember(this.#catalog);
      this.#draw();
    };
    new ResizeObserver(() => this.#draw()).observe(byId("visits"));
  }

  async show({ tonight_revision: revision, now }, signal) {
    if (revision === this.#revision && now === this.#now) return;
    if (revision !== this.#revision) this.#visits = await askJson("visits", {}, signal);
    [this.#revision, this.#now] = [revision, now];
    const names = [...new Set(this.#visits.map(({ catalog }) => catalog))].sort();
    const latest = this.#visits.at(-1)?.catalog;
    offer(this.#catalog, names, latest);
    // Until the user chooses a catalog, the panel follows the one that visits are arriving in.
    if (!names.includes(recalled(this.#catalog)) && document.activeElement !== this.#catalog) {
      this.#catalog.value = latest;
    }
    this.#draw();
  }

  #draw() {
    const visits = this.#visits.filter(({ catalog }) => catalog === this.#catalog.value);
    const timed = visits.filter(({ wait_ms }) => wait_ms !== null);
    const waits = Float64Array.from(timed, ({ wait_ms }) => wait_ms).sort();
    const at = (fraction) => (waits.length ? wait(percentile(waits, fraction)) : "–");
    this.#catalog.hidden = !visits.length;
    showFigures(byId("visits-figures"), {
      visits: exact(visits.length),
      rows: brief(visits.reduce((sum, { rows }) => sum + rows, 0)),
      median: at(0.5),
      p99: at(0.99),
      longest: at(1),
      ...(timed.length < visits.length && { untimed: exact(visits.length - timed.length) }),
    });
    const row = ({ key, rows, wait_ms, at }) => {
      const cells = [key, exact(rows), wait_ms === null ? "–" : wait(wait_ms), ago(this.#now - at)];
      return html(
        "tr",
        { title: key },
        ...cells.map((text) => html("td", {}, html("bdi", {}, text))),
      );
    };
    byId("visits-latest").replaceChildren(...visits.slice(-MOST_LISTED).reverse().map(row));
    this.#chart.onpointermove = null;
    if (waits.length) this.#plot(visits, waits);
    else drawEmpty(this.#chart, visits.length ? "No wait has been reported" : "No visit yet");
  }

  #plot(visits, waits) {
    const plotted = (ms) => Math.max(ms, SHORTEST_PLOTTED_MS);
    const up = logarithmic(plotted(waits[0]), plotted(waits.at(-1)), wait);
    const across = linear(visits.length, exact, 1);
    const { x, y } = drawAxes(this.#chart, across, up, "visits, in the order of their commits");
    const dots = visits
      .map((visit, index) => ({ ...visit, left: x(index + 1), top: y(plotted(visit.wait_ms)) }))
      .filter(({ wait_ms }) => wait_ms !== null);
    const d = dots.map(({ left, top }) => `M${left.toFixed(1)} ${top.toFixed(1)}h0`).join("");
    const caption = svg("text", { class: "pointed", x: x(0), y: 11 });
    const ring = svg("circle", { class: "mark" });
    this.#chart.append(
      svg("path", { class: "dots", d, "stroke-width": dots.length > 200 ? 3 : 6 }),
      svg("path", {
        class: "mark",
        d: `M${x(0)} ${y(plotted(percentile(waits, 0.99)))}H${x(visits.length)}`,
      }),
      caption,
      ring,
    );
    caption.textContent = "The dashed line is p99.";
    this.#chart.onpointermove = ({ offsetX, offsetY }) => {
      const distance = ({ left, top }) => Math.hypot(left - offsetX, top - offsetY);
      const dot = dots.reduce((best, other) => (distance(other) < distance(best) ? other : best));
      Object.entries({ cx: dot.left, cy: dot.top, r: 6 }).forEach((pair) =>
        ring.setAttribute(...pair),
      );
      caption.textContent = `${wait(dot.wait_ms)} for the ${exact(dot.rows)} rows of ${dot.key.slice(0, 40)}`;
    };
  }
}
