//! The ways in which text files write a missing value, and the columns whose digits are only labels.

/// Words for a missing value that no table has as real text, in any case.
const SURE_PLACEHOLDERS: [&str; 23] = [
    "nan",
    "-nan",
    "+nan",
    "indef",
    "\\n",
    "#n/a",
    "<na>",
    "\\nodata",
    "\\ldots",
    "#div/0!",
    "#num!",
    "#value!",
    "#ref!",
    "#name?",
    "#null!",
    "#spill!",
    "#calc!",
    "nan(ind)",
    "-nan(ind)",
    "1.#qnan",
    "-1.#qnan",
    "1.#ind",
    "-1.#ind",
];
const DOUBTFUL_PLACEHOLDERS: [&str; 11] =
    ["null", "none", "na", "n/a", "n.a.", "nil", "nat", "missing", "masked", "undef", "undefined"];

/// Whether `field` is a usual way to write a missing value: a word such as `nan`, or a run of one
/// mark such as `...`. Among numbers or booleans it is null, but in a column of text it may be a
/// real value, and is kept.
pub fn is_placeholder(field: &str) -> bool {
    let is_run_of = |mark| field.chars().all(|other| other == mark || other == ' ');
    field.chars().next().is_some_and(|mark| "-.*?~_–—−…".contains(mark) && is_run_of(mark))
        || is_among(&SURE_PLACEHOLDERS, field)
        || is_among(&DOUBTFUL_PLACEHOLDERS, field)
}

/// Whether `field` is one that can mean nothing else.
pub fn is_sure_placeholder(field: &str) -> bool {
    is_among(&SURE_PLACEHOLDERS, field)
}

fn is_among(words: &[&str], field: &str) -> bool {
    words.iter().any(|word| word.eq_ignore_ascii_case(field))
}

/// Whether a column of this name holds ids or flags, whose digits are not amounts.
pub fn is_label(name: &str) -> bool {
    let name = name.to_lowercase();
    let words = ["name", "designation", "source", "object", "hip", "code", "flag", "flg"];
    name.starts_with("id") || name.ends_with("id") || words.iter().any(|word| name.contains(word))
}

/// This is stricter than [`is_label`], which would make text of `sep_id` and `source_flux`.
pub fn names_an_id(name: &str) -> bool {
    const WORDS: &str = "id ids name designation objid objectid oid sourceid targetid";
    let name = name.to_lowercase().replace(|mark: char| !mark.is_alphanumeric(), "");
    WORDS.split(' ').any(|word| word == name)
}
