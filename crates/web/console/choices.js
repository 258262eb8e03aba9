// What the user has chosen and typed, kept in the tab so that a reload shows the same.

const PREFIX = "choice ";
const keyOf = (field) => PREFIX + (field.name || field.id);

export const hasChoices = () => Object.keys(sessionStorage).some((key) => key.startsWith(PREFIX));

/** What was last chosen in a field, or null. */
export const recalled = (field) => sessionStorage.getItem(keyOf(field));

export function remember(field) {
  const value = field.type === "checkbox" && !field.checked ? "" : field.value;
  if (field.type !== "radio" || field.checked) sessionStorage.setItem(keyOf(field), value);
}

/** Fills in a form as it was left. A list of catalogs is chosen from once it has been offered. */
export function keepChoices(form) {
  for (const field of form.querySelectorAll("input, select:has(option)")) {
    const value = recalled(field);
    if (value === null) continue;
    if (["radio", "checkbox"].includes(field.type)) field.checked = field.value === value;
    else field.value = value;
  }
  for (const event of ["input", "change"]) {
    form.addEventListener(event, ({ target }) => remember(target));
  }
}
