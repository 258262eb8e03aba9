// The line at the top, which says the worst that is so.

import { byId, showFigures } from "./elements.js";
import { brief, counted, exact, some } from "./figures.js";
import { racksOf } from "./nodes.js";

export function say(mood, sentences) {
  const [status, text] = [byId("status"), sentences.filter(Boolean).join(" ")];
  status.className = mood;
  // A screen reader reads it out whenever it is set.
  if (status.textContent !== text) status.textContent = text;
}

function whatIsDown(nodes) {
  const racks = racksOf(nodes);
  const whole = racks.filter(({ isDown }) => isDown).map(({ name }) => name);
  const others = racks
    .flatMap((rack) => (rack.isDown ? [] : rack.nodes))
    .filter(({ usage }) => !usage);
  return [
    whole.length && `${counted(whole.length, "rack")} down: ${some(whole)}.`,
    others.length && `${counted(others.length, whole.length ? "other node" : "node")} down.`,
  ]
    .filter(Boolean)
    .join(" ");
}

export function showStatus(overview) {
  const { nodes, catalogs, absent_ledger_members: absent, is_following: isFollowing } = overview;
  const { segments, endangered_segments: endangered, unreachable_segments: unreachable } = overview;
  const down = whatIsDown(nodes);
  const ledger = isFollowing
    ? absent && `The ledger lacks ${counted(absent, "member")}.`
    : "The ledger does not answer, so nothing commits.";
  const ofAll = (count) => `${exact(count)} of ${counted(segments, "segment")}`;
  if (unreachable) {
    say("bad", [down, `${ofAll(unreachable)} cannot be reached.`, ledger]);
  } else if (down || endangered || ledger) {
    const copies = endangered ? `All can be read, but ${ofAll(endangered)} lack a copy.` : "";
    say(isFollowing ? "warning" : "bad", [down, copies, ledger]);
  } else {
    say("good", ["Every node answers, and no segment lacks a copy."]);
  }
  showFigures(byId("totals"), {
    rows: brief(catalogs.reduce((sum, { rows }) => sum + rows, 0)),
    catalogs: exact(catalogs.length),
    cells: exact(overview.cells),
    version: exact(overview.version),
  });
}
