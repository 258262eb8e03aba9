//! Where a statement's parameters go. The planner's own tokenizer finds the places, so a `?` inside a
//! string, a name or a comment is not one.

use std::ops::Range;

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Location, Token};
use skyweave_error::{Result, invalid};
use skyweave_sql::{check_length, tokens};

const MOST_PARAMETERS: usize = 10_000;

/// A statement with holes in it.
pub(super) struct Template<'a> {
    text: &'a str,
    /// The bytes of each placeholder, in order, and which parameter goes there.
    holes: Vec<(Range<usize>, usize)>,
    /// Those of the holes that are a whole key of an `ORDER BY` or a `GROUP BY`.
    keys: Vec<usize>,
}

impl<'a> Template<'a> {
    pub(super) fn new(text: &'a str) -> Result<Self> {
        let (mut places, mut holes, mut bare) = (places(text), Vec::new(), 0);
        let tokens = tokens(text)?;
        for token in &tokens {
            let Token::Placeholder(name) = &token.token else { continue };
            bare += usize::from(name == "?");
            let number = if name == "?" { Some(bare) } else { name[1..].parse().ok() };
            let number = number.filter(|number| (1..=MOST_PARAMETERS).contains(number));
            let place = places.find(|(location, _)| *location == token.span.start);
            let Some((number, (_, start))) = number.zip(place) else {
                return Err(invalid!(
                    "{name} is not a parameter; write ?, or $1 to ${MOST_PARAMETERS}"
                ));
            };
            holes.push((start..start + name.len(), number - 1));
        }
        if bare != 0 && bare != holes.len() {
            return Err(invalid!("some parameters have numbers and some do not; use ? or $1"));
        }
        Ok(Self { text, holes, keys: whole_keys(tokens.iter().map(|token| &token.token)) })
    }

    pub(super) fn parameters(&self) -> usize {
        self.holes.iter().map(|(_, parameter)| parameter + 1).max().unwrap_or(0)
    }

    /// Whether the parameters can only choose rows, so that the answer's types do not depend on them.
    /// That is so unless one is in a select list or in `VALUES`.
    pub(super) fn has_fixed_columns(&self) -> Result<bool> {
        // For each open bracket, whether it is in such a place itself.
        let (mut makes_columns, mut is_no_clause) = (vec![false], false);
        for token in tokens(self.text)? {
            let keyword = match &token.token {
                Token::Whitespace(_) => continue,
                Token::Word(word) if !is_no_clause => word.keyword,
                _ => Keyword::NoKeyword,
            };
            is_no_clause =
                token.token == Token::Period || matches!(keyword, Keyword::AS | Keyword::DISTINCT);
            if matches!(token.token, Token::Placeholder(_)) && makes_columns.contains(&true) {
                return Ok(false);
            }
            match (token.token, keyword, makes_columns.last_mut()) {
                (_, Keyword::SELECT | Keyword::VALUES, Some(here)) => *here = true,
                (_, Keyword::FROM, Some(here)) => *here = false,
                (Token::LParen, ..) => makes_columns.push(false),
                (Token::RParen, ..) => _ = makes_columns.pop(),
                _ => {}
            }
        }
        Ok(true)
    }

    /// Each literal goes between spaces, so that it cannot become one token with a neighbour.
    pub(super) fn fill(&self, literals: &[String]) -> Result<String> {
        let (wanted, given) = (self.parameters(), literals.len());
        if wanted != given {
            return Err(invalid!(
                "the statement has {wanted} parameters, and {given} are bound; bind one value to each"
            ));
        }
        let is_position = |&hole: &usize| literals[self.holes[hole].1].parse::<u64>().is_ok();
        if self.keys.iter().any(is_position) {
            return Err(invalid!(
                "a whole number is bound as a key of an ORDER BY or a GROUP BY, where it could be a value or the position of a column; write the column in the statement"
            ));
        }
        let (mut filled, mut copied) = (String::new(), 0);
        for (hole, parameter) in &self.holes {
            filled.extend([&self.text[copied..hole.start], " ", &literals[*parameter], " "]);
            check_length(&filled)?;
            copied = hole.end;
        }
        Ok(filled + &self.text[copied..])
    }
}

/// Which of the placeholders are keys by themselves, but for brackets.
fn whole_keys<'a>(tokens: impl Iterator<Item = &'a Token>) -> Vec<usize> {
    use Keyword as K;
    let tokens = Vec::from_iter(tokens.filter(|token| !matches!(token, Token::Whitespace(_))));
    let keyword =
        |token: &Token| if let Token::Word(word) = token { Some(word.keyword) } else { None };
    let ends_key = |token: &&Token| match keyword(token) {
        Some(K::AND | K::BETWEEN | K::IN | K::IS | K::NOT | K::OR) => false,
        word => word.is_some() || matches!(token, Token::Comma | Token::RParen | Token::SemiColon),
    };
    // For each open bracket, whether it has come to a list of keys.
    let (mut lists_keys, mut holes, mut keys) = (vec![false], 0, Vec::new());
    for (at, token) in tokens.iter().enumerate() {
        match (token, keyword(token), lists_keys.last_mut()) {
            (_, Some(K::GROUP | K::ORDER), Some(here)) => {
                *here |= tokens.get(at + 1).is_some_and(|next| keyword(next) == Some(K::BY));
            }
            (_, Some(K::SELECT | K::VALUES), Some(here)) => *here = false,
            (Token::LParen, ..) => lists_keys.push(false),
            (Token::RParen, ..) => _ = lists_keys.pop(),
            (Token::Placeholder(_), ..) => holes += 1,
            _ => {}
        }
        if lists_keys.last() == Some(&true)
            && (**token == Token::Comma || keyword(token) == Some(K::BY))
        {
            let key = &tokens[at + 1..];
            let brackets = key.iter().take_while(|token| ***token == Token::LParen).count();
            if let [Token::Placeholder(_), rest @ ..] = &key[brackets..]
                && rest.iter().take(brackets).all(|token| **token == Token::RParen)
                && rest.get(brackets).is_none_or(ends_key)
            {
                keys.push(holes);
            }
        }
    }
    keys
}

/// Where each character is, as the tokenizer counts and in bytes.
fn places(text: &str) -> impl Iterator<Item = (Location, usize)> {
    text.char_indices().scan(Location::new(1, 1), |next, (byte, character)| {
        let here = *next;
        *next = match character {
            '\n' => Location::new(here.line + 1, 1),
            _ => Location::new(here.line, here.column + 1),
        };
        Some((here, byte))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(text: &str, literals: &[&str]) -> Result<String> {
        Template::new(text)?.fill(&literals.iter().map(|&it| it.into()).collect::<Vec<_>>())
    }

    #[test]
    fn only_what_the_tokenizer_takes_for_a_placeholder_is_filled() {
        let around = |one, two| format!("'é?''$1' \"?\" -- ?\r\n/* ?\n*/ $$?$$ α -{one},\t{two}");
        assert_eq!(fill(&around("?", "?"), &["-1", "'?'"]), Ok(around(" -1 ", " '?' ")));
        assert_eq!(fill("$2 $1 $2", &["1", "2"]), Ok(" 2   1   2 ".into()));
    }

    #[test]
    fn placeholders_that_cannot_be_matched_with_the_values_are_refused() {
        for text in ["1", "? ?", "$2", "$0", "$name", "? $1", "$99999999999", "'?"] {
            assert!(fill(text, &["1"]).is_err(), "{text}");
        }
    }

    #[test]
    fn a_value_cannot_be_repeated_into_gigabytes() {
        let error = fill(&"$1 ".repeat(80_000), &[&"7".repeat(200_000)]).unwrap_err();
        assert!(error.to_string().contains("bytes long"), "{error}");
    }
}
