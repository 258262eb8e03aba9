//! Units in the spelling that VOTable 1.4 asks for.

/// Respelling takes time in the square of the length, and a stranger may have chosen that.
const LONGEST_BYTES: usize = 200;

/// `unit` without the spaces and bare powers of FITS and astropy, so that `erg / (s cm2)` becomes
/// `erg/(s.cm**2)`. Nothing else is changed, and names are not checked.
pub(super) fn respell(unit: &str) -> String {
    if unit.len() > LONGEST_BYTES {
        return unit.to_owned();
    }
    let unit = unit.replace(" /", "/").replace("/ ", "/").replace('^', "**");
    let mut spelt = String::new();
    for word in unit.split_whitespace() {
        // A scale stands directly before its unit.
        if !spelt.is_empty() && spelt.replace("**", "e").parse::<f64>().is_err() {
            spelt.push('.');
        }
        for (place, character) in word.char_indices() {
            let (before, rest) = word.split_at(place);
            let stem = before.trim_end_matches(char::is_alphabetic);
            let is_exponent =
                matches!(&before[stem.len()..], "e" | "E") && stem.ends_with(char::is_numeric);
            let after_digits = rest.trim_start_matches(['-', '+']).strip_prefix(char::is_numeric);
            let is_power = after_digits
                .is_some_and(|rest| !rest.trim_start_matches(char::is_numeric).starts_with('('));
            if stem != before && is_power && !is_exponent {
                spelt += "**";
            }
            spelt.push(character);
        }
    }
    spelt
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_spaces_and_powers_change() {
        for (given, expected) in [
            ("mas yr-1", "mas.yr**-1"),
            ("1e-17 erg / (Angstrom s cm2)", "1e-17erg/(Angstrom.s.cm**2)"),
            ("10**-17 erg cm^-2", "10**-17erg.cm**-2"),
            ("km.s**-1", "km.s**-1"),
            ("log10(K)", "log10(K)"),
        ] {
            assert_eq!(super::respell(given), expected);
        }
    }

    #[test]
    fn what_is_too_long_for_a_unit_is_left_alone() {
        let long = "mas yr-1 ".repeat(100);
        assert_eq!(super::respell(&long), long);
    }
}
