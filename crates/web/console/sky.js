// The Sky panel: which catalog is mapped, where its figures come from, and what is under the pointer.

import { byId, html, offer } from "./elements.js";
import { brief, exact, rounded } from "./figures.js";
import { askJson, inPlainWords } from "./gateway.js";
import {
  Cells,
  FINE_KEYS_PER_KEY,
  SQUARE_DEGREES_PER_KEY,
  keyOf,
  lastAtOrBefore,
} from "./healpix.js";
import { RAMP, densityLayer, orderLayer } from "./layers.js";
import { SkyMap } from "./map.js";
import { FRAMES, angles } from "./sphere.js";

/** A small catalog has too few cells to make a map of, and costs little to count. */
const MOST_ROWS_TO_COUNT = 20e6;

export class SkyPanel {
  #options = byId("map-options").elements;
  #catalogs = [];
  #loading = null;
  /** The catalog that was last asked for, as it was then. */
  #asked;
  #tiling = null;
  #counted = null;
  #layer = null;
  #unreachable = [];

  constructor(onPick) {
    const onPoint = (direction) => this.#describe(direction);
    this.map = new SkyMap(byId("map-canvas"), { onPoint, onPick });
    byId("map-options").onchange = ({ target }) =>
      target.name === "catalog" ? this.#load() : this.#paint();
    byId("map-update").onclick = () => this.#load();
    byId("zoom-in").onclick = () => this.map.zoom(2);
    byId("zoom-out").onclick = () => this.map.zoom(1 / 2);
    this.#describe(null);
  }

  /** The map is fetched only when it is asked for, so that an open page reads no rows. */
  show({ catalogs }, largestFirst) {
    this.#catalogs = catalogs;
    offer(
      this.#options.catalog,
      catalogs.map(({ name }) => name),
      largestFirst[0],
    );
    const chosen = this.#chosen();
    if (!this.#loading || chosen?.name !== this.#asked?.name) return void this.#load();
    // Rows cannot be counted while some are unreachable.
    if (this.#asked?.unreachable.length && !chosen.unreachable.length) return void this.#load();
    if (chosen?.version !== this.#asked?.version) byId("map-update").hidden = false;
    if (String(this.#lostKeys()) !== String(this.#unreachable)) this.#paint();
  }

  #chosen() {
    return this.#catalogs.find(({ name }) => name === this.#options.catalog.value);
  }

  #lostKeys() {
    const ends = this.#chosen()?.unreachable.flatMap(({ start, end }) => [start, end]) ?? [];
    return ends.map((key) => key / FINE_KEYS_PER_KEY);
  }

  async #load() {
    this.#loading?.abort();
    const { signal } = (this.#loading = new AbortController());
    const chosen = (this.#asked = this.#chosen());
    const say = (text) => (byId("map-source").textContent = text);
    const get = async (page) => new Cells(await askJson(page, { catalog: chosen.name }, signal));
    [this.#tiling, this.#counted, byId("map-update").hidden] = [null, null, true];
    say(chosen ? "Loading…" : "No catalog has been ingested yet");
    try {
      if (chosen) this.#tiling = await get("cells");
      if (chosen?.rows <= MOST_ROWS_TO_COUNT && !chosen.unreachable.length) {
        this.#paint();
        this.#counted = await get("counts");
      }
    } catch (problem) {
      if (signal.aborted) return;
      say(inPlainWords(problem));
      byId("map-update").hidden = false;
    }
    this.#paint();
    const cells = this.#counted ?? this.#tiling;
    const how = this.#counted ? "counted" : "by cell";
    if (cells) say(`${exact(cells.totalRows)} rows, ${how} at version ${exact(cells.version)}`);
  }

  #paint() {
    const { layer, frame } = this.#options;
    const [make, cells] =
      layer.value === "cells"
        ? [orderLayer, this.#tiling]
        : [densityLayer, this.#counted ?? this.#tiling];
    this.#layer = cells && make(cells);
    this.#unreachable = this.#lostKeys();
    this.map.show(this.#layer, FRAMES[frame.value], this.#unreachable);

    const ramp = html("span", { class: "ramp" });
    ramp.style.background = `linear-gradient(to right, ${RAMP})`;
    const [low, high] = this.#layer?.legend ?? [];
    byId("map-legend").replaceChildren(...(this.#layer ? [low, ramp, high] : []));
    const keys = this.#unreachable.reduce((sum, key, index) => sum + (index % 2 ? key : -key), 0);
    const textContent = `▨ ${rounded(keys * SQUARE_DEGREES_PER_KEY)} deg² unreachable`;
    Object.assign(byId("map-unreachable"), { textContent, hidden: keys === 0 });
  }

  #describe(direction) {
    const readout = byId("map-readout");
    if (!direction || !this.#layer) {
      return readout.replaceChildren("Click to place a cone. Scroll to zoom, and drag to move.");
    }
    const degrees = (of) => angles(of).map((angle) => `${angle.toFixed(2)}°`);
    const [[ra, dec], [l, b]] = [degrees(direction), degrees(FRAMES.galactic.fromIcrs(direction))];
    const [key, { cells, hasEdges }] = [keyOf(...direction), this.#layer];
    const cell = cells.at(key);
    const index = Math.round(cells.starts[cell] / (cells.starts[cell + 1] - cells.starts[cell]));
    const what = hasEdges
      ? `cell ${cells.orders[cell]}/${index}, with about ${exact(cells.rows[cell])} rows`
      : `${brief(cells.density(cell))} rows per deg²`;
    const lost = lastAtOrBefore(this.#unreachable, key) % 2 === 0 ? ", unreachable" : "";
    readout.replaceChildren(`RA ${ra}, Dec ${dec} · l ${l}, b ${b}`, html("br", {}), what + lost);
  }
}
