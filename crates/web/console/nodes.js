// The Nodes panel: a row for each rack, with a gauge for each of its nodes.

import { byId, html, showFigures } from "./elements.js";
import { bytes, exact, percent, some } from "./figures.js";

/** Beyond this many in a rack or in all, the gauges have no room for words. */
const MOST_NAMED = { inRack: 5, inAll: 24 };
const MOST_ACROSS = 50;
const NEARLY_FULL = 0.85;

const inOrder = new Intl.Collator("en", { numeric: true }).compare;
const fullness = ({ stored_bytes, free_bytes }) => stored_bytes / (stored_bytes + free_bytes || 1);

/** Each rack's name and nodes, in order. */
export function racksOf(nodes) {
  const sorted = nodes.toSorted((a, b) => inOrder(a.rack, b.rack) || inOrder(a.name, b.name));
  const racks = [...Map.groupBy(sorted, ({ rack }) => rack)];
  return racks.map(([name, nodes]) => ({
    name,
    nodes,
    isDown: nodes.every(({ usage }) => !usage),
  }));
}

function gauge({ name, status, usage, rows }) {
  const full = usage ? fullness(usage) : 1;
  const mood = !usage ? "down" : full > NEARLY_FULL ? "full" : status;
  const disk = usage && `${bytes(usage.stored_bytes)} stored, ${bytes(usage.free_bytes)} free`;
  const title = [
    `${name}, ${usage ? status : "not answering"}`,
    disk,
    `${exact(rows)} rows, with margins`,
  ];
  const words = [name, usage ? bytes(usage.stored_bytes) : "down"].map((text) =>
    html("span", {}, text),
  );
  const element = html(
    "li",
    { class: `node ${mood}`, title: title.filter(Boolean).join("\n") },
    ...words,
  );
  element.style.setProperty("--fullness", `${100 * full}%`);
  return element;
}

export function showNodes({ nodes }) {
  const [racks, shelf] = [racksOf(nodes), byId("racks")];
  const widest = Math.max(1, ...racks.map((rack) => rack.nodes.length));
  const across = Math.ceil(widest / Math.ceil(widest / MOST_ACROSS));
  const lines = racks.length * Math.ceil(widest / across);
  shelf.classList.toggle("many", widest > MOST_NAMED.inRack || nodes.length > MOST_NAMED.inAll);
  shelf.classList.toggle("tight", widest > 2);
  shelf.style.setProperty("--across", across);
  shelf.style.setProperty("--height", `${Math.max(7, Math.min(32, Math.floor(150 / lines)))}px`);
  const row = ({ name, nodes, isDown }) => {
    const parts = [html("h3", { title: name }, name), html("ul", {}, ...nodes.map(gauge))];
    return html("div", { class: isDown ? "rack down" : "rack" }, ...parts);
  };
  shelf.replaceChildren(...racks.map(row));

  const usages = nodes.flatMap(({ usage }) => usage ?? []);
  showFigures(byId("nodes-figures"), {
    up: `${exact(usages.length)} of ${exact(nodes.length)}`,
    stored: bytes(usages.reduce((sum, usage) => sum + usage.stored_bytes, 0)),
    fullest: percent(Math.max(0, ...usages.map(fullness))),
  });
  const down = racks.flatMap((rack) => rack.nodes).filter(({ usage }) => !usage);
  byId("nodes-note").textContent = down.length
    ? `Not answering: ${some(down.map(({ name }) => name))}`
    : "Each gauge shows how full a disk is.";
}
