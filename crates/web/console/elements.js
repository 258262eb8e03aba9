// Building the page. Names come from users, so text only ever goes in as text.

import { recalled } from "./choices.js";

export const byId = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function html(tag, attributes, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** Fills a `dl` from an object of labels and values. */
export function showFigures(list, figures) {
  const figure = ([label, value]) => {
    const noun = value === "1" ? label.replace(/s$/, "") : label;
    return html("div", {}, html("dt", {}, noun), html("dd", {}, value));
  };
  list.replaceChildren(...Object.entries(figures).map(figure));
}

/** Offers `names` in a `select`, which keeps its choice if it can. An open one is left open. */
export function offer(select, names, preferred) {
  const offered = new Map(Array.from(select.options, (option) => [option.value, option]));
  if (JSON.stringify([...offered.keys()]) === JSON.stringify(names)) return;
  const chosen = [select.value, recalled(select)].find((name) => names.includes(name)) ?? preferred;
  // Options that stay are the same elements, for somebody may be about to click on one.
  select.replaceChildren(...names.map((name) => offered.get(name) ?? new Option(name, name)));
  select.selectedIndex = Math.max(names.indexOf(chosen), 0);
}
