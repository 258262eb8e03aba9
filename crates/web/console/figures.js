// Numbers as people read them.

const format = (options) => new Intl.NumberFormat("en-US", options).format;

export const exact = format({ maximumFractionDigits: 0 });
export const rounded = format({ maximumSignificantDigits: 3 });
export const brief = format({ maximumSignificantDigits: 3, notation: "compact" });
export const percent = format({ style: "percent", maximumSignificantDigits: 2 });

export const counted = (count, noun) => `${exact(count)} ${noun}${count === 1 ? "" : "s"}`;

export function bytes(count) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(1, count)) / 3));
  return `${rounded(count / 1000 ** power)} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

export const wait = (ms) => (ms < 1000 ? `${rounded(ms)} ms` : `${rounded(ms / 1000)} s`);

/** The cluster's clock ticks only every few seconds, so this says no more than minutes. */
export function ago(seconds) {
  if (seconds < 60) return "< 1 min";
  return seconds < 3600 ? `${Math.floor(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** The first few of `names`, and how many more there are. */
export function some(names, most = 3) {
  const more = names.length > most ? ` and ${exact(names.length - most)} more` : "";
  return names.slice(0, most).join(", ") + more;
}
