// What the user has chosen and typed, kept in the tab so that a reload shows the same.

const keyOf = (field) => `choice ${field.name || field.id}`;

/** What was last chosen in a field, or null. */
export const recalled = (field) => sessionStorage.getItem(keyOf(field));

export function remember(field) {
  if (field.type !== "radio" || field.checked) sessionStorage.setItem(keyOf(field), field.value);
}

/** Fills in a form as it was left. A list of catalogs is chosen from once it has been offered. */
export function keepChoices(form) {
  for (const field of form.querySelectorAll("input, select:has(option)")) {
    const value = recalled(field);
    if (value === null) continue;
    if (field.type === "radio") field.checked = field.value === value;
    else field.value = value;
  }
  for (const event of ["input", "change"]) {
    form.addEventListener(event, ({ target }) => remember(target));
  }
}
