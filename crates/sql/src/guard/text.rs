//! From text to syntax, in bounded time, with each name spelled as its table spells it.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::sql::sqlparser::ast::Statement;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};
use skyweave_error::{Error, Result, invalid};
use skyweave_query::{Language, check_comment_ends};

use super::allowed::check_forms;
use super::chains::balance_chains;
use super::chance::check_chance;
use super::dialect::{Metered, is_bare};
use super::lists::{check_unnests_are_selected, spell_unnest};
use super::order::check_limits_keep_their_order;
use super::size::check_size;
use crate::{adql, exact};

/// Room for a list of ten thousand long ids.
const MOST_BYTES: usize = 1 << 18;

/// The syntax is no deeper than it has words and operators, and is walked by recursion.
const MOST_WORDS: usize = 4000;

const DEEPEST_BRACKETS: usize = 16;

/// `||` is not among them: a chain of subqueries could double a string in each.
const OPERATORS: &str = "+ - * / % = == <> != < <= > >= & | ^ << >> :: . ;";

/// Honest statements take one or two.
const STEPS_PER_TOKEN: usize = 16;

/// The one statement in `text`, and whether it is only to be explained.
pub(crate) fn parse(
    text: &str,
    language: Language,
    tables: &[(&str, &SchemaRef)],
) -> Result<(Statement, bool)> {
    let mut tokens = tokenize(text, language)?;
    let is_explain = keyword(tokens.first()) == Keyword::EXPLAIN;
    tokens.drain(..usize::from(is_explain));
    match (keyword(tokens.first()), keyword(tokens.get(1))) {
        (Keyword::SHOW, Keyword::TABLES) => {
            tokens.splice(..2, tokenize("SELECT * FROM information_schema.tables", language)?);
        }
        (Keyword::SELECT | Keyword::WITH | Keyword::VALUES | Keyword::DESCRIBE, _) => {}
        _ if tokens.first().is_some_and(|first| first.token == Token::LParen) => {}
        _ => return Err(read_only()),
    }
    respell(&mut tokens, tables);
    let dialect = Metered { steps_left: Cell::new(STEPS_PER_TOKEN * tokens.len()) };
    let parsed = Parser::new(&dialect).with_tokens_with_locations(tokens).parse_statements();
    // The parser may take a refusal for a cue to read the words in some other way.
    let parsed = if dialect.steps_left.get() > 0 {
        parsed
    } else {
        Err(ParserError::RecursionLimitExceeded)
    };
    let statements = parsed.map_err(|cause| match cause {
        ParserError::RecursionLimitExceeded => {
            invalid!("the statement is nested too deeply, or has a mistake deep inside; flatten it")
        }
        cause => invalid!("cannot read the statement ({cause}); correct it"),
    })?;
    let Ok([mut statement]) = <[Statement; 1]>::try_from(statements) else {
        return Err(invalid!("there is more than one statement; send each by itself"));
    };
    balance_chains(&mut statement);
    if language == Language::Adql {
        adql::into_sql(&mut statement)?;
    }
    // The checks find a `WITH` table by its name, so no two may have the same one by then.
    exact::name_with_tables_apart(&mut statement);
    check_size(&statement, tables)?;
    check_forms(&statement)?;
    check_chance(&statement, language)?;
    check_unnests_are_selected(&statement)?;
    spell_unnest(&mut statement);
    check_limits_keep_their_order(&statement).map(|()| (statement, is_explain))
}

pub(super) fn read_only() -> Error {
    invalid!("SQL here only reads; write a SELECT, EXPLAIN SELECT, DESCRIBE or SHOW TABLES")
}

fn keyword(token: Option<&TokenWithSpan>) -> Keyword {
    match token.map(|token| &token.token) {
        Some(Token::Word(word)) => word.keyword,
        _ => Keyword::NoKeyword,
    }
}

/// Refuses a statement that is too long to read.
pub fn check_length(text: &str) -> Result<()> {
    if text.len() > MOST_BYTES {
        return Err(invalid!(
            "the statement is over {MOST_BYTES} bytes long; upload long lists as tables"
        ));
    }
    Ok(())
}

/// Every token of `text` as a statement would have it, even those that no statement may have.
pub fn tokens(text: &str) -> Result<Vec<TokenWithSpan>> {
    check_length(text)?;
    let tokens = Tokenizer::new(&Metered::default(), text).tokenize_with_location();
    tokens.map_err(|cause| invalid!("cannot read the statement ({cause}); correct it"))
}

fn tokenize(text: &str, language: Language) -> Result<Vec<TokenWithSpan>> {
    let mut tokens = tokens(text)?;
    tokens.iter().try_for_each(|it| check_comment_ends(&it.token))?;
    // The parser would take `1_000` for 1, with `_000` for its name.
    for pair in tokens.windows(2) {
        if let (Token::Number(digits, _), Token::Word(word)) = (&pair[0].token, &pair[1].token)
            && word.keyword == Keyword::NoKeyword
            && word.quote_style.is_none()
        {
            return Err(invalid!(
                "'{digits:.40}{:.40}' is not a number; write it as in 1000 or 1e3, and a name that starts with a digit in double quotes",
                word.value
            ));
        }
    }
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    // The parser would take the word for the name of the table before it.
    if tokens
        .windows(2)
        .any(|pair| is_bare(&pair[0].token, "POSITIONAL") && keyword(pair.last()) == Keyword::JOIN)
    {
        return Err(invalid!("there is no POSITIONAL JOIN; write 'JOIN b ON a.id = b.id'"));
    }
    let (mut words, mut depth, mut before) = (0, 0_usize, &Token::EOF);
    for TokenWithSpan { token, .. } in &tokens {
        match token {
            Token::LParen => depth += 1,
            Token::RParen => depth = depth.saturating_sub(1),
            Token::Comma | Token::Number(..) | Token::SingleQuotedString(_) => {}
            Token::Minus if matches!(before, Token::Comma | Token::LParen) => {}
            Token::Word(_) => words += 1,
            Token::StringConcat if language == Language::Adql => words += 1,
            _ if OPERATORS.split(' ').any(|operator| operator == token.to_string()) => words += 1,
            Token::Tilde if matches!(before, Token::Word(_)) => {
                return Err(invalid!(
                    "a statement cannot use '~'; put the name of a private table in double quotes, as in \"vera~pairs\""
                ));
            }
            _ => return Err(invalid!("a statement cannot use '{token}'; it may use {OPERATORS}")),
        }
        if depth > DEEPEST_BRACKETS {
            return Err(invalid!(
                "the statement has brackets over {DEEPEST_BRACKETS} deep; flatten it"
            ));
        }
        before = token;
    }
    if words > MOST_WORDS {
        return Err(invalid!(
            "the statement has over {MOST_WORDS} words and operators; upload long lists as tables"
        ));
    }
    Ok(tokens)
}

/// Gives each bare word the case of the one table or column that it could be, or else the case that
/// it first had. A word that the tables spell in several ways is left for `exact::spell_names`.
fn respell(tokens: &mut [TokenWithSpan], tables: &[(&str, &SchemaRef)]) {
    let lowercase = |token: &TokenWithSpan| match &token.token {
        Token::Word(word) => Some(word.value.to_lowercase()),
        _ => None,
    };
    let mentioned: HashSet<_> = tokens.iter().filter_map(lowercase).collect();
    let mut known: HashMap<String, HashSet<&str>> = HashMap::new();
    let is_mentioned = |name: &str| mentioned.contains(&name.to_lowercase());
    // A name such as `TAP_SCHEMA.tables` is one word in quotes, and two without.
    let is_used = |table: &str| is_mentioned(table) || table.split('.').all(is_mentioned);
    for (table, schema) in tables.iter().filter(|(table, _)| is_used(table)) {
        let (mut names, mut pending) = (Vec::from_iter(table.split('.')), vec![schema.fields()]);
        while let Some(fields) = pending.pop() {
            for field in fields {
                names.push(field.name());
                if let DataType::Struct(inside) = field.data_type() {
                    pending.push(inside);
                }
            }
        }
        for name in names {
            known.entry(name.to_lowercase()).or_default().insert(name);
        }
    }
    let mut first_seen = HashMap::new();
    for place in 0..tokens.len() {
        // Otherwise `COUNT(*) AS count` would be called COUNT.
        let is_called = tokens.get(place + 1).is_some_and(|next| next.token == Token::LParen);
        let Token::Word(word) = &mut tokens[place].token else { continue };
        let lowercase = word.value.to_lowercase();
        let spelling = match known.get(&lowercase) {
            Some(names) if names.len() == 1 => names.iter().next().map(|&name| name.to_owned()),
            Some(_) => None,
            None if is_called => first_seen.get(&lowercase).cloned(),
            None => Some(first_seen.entry(lowercase).or_insert_with(|| word.value.clone()).clone()),
        };
        if let Some(spelling) = spelling.filter(|_| word.quote_style.is_none()) {
            word.value = spelling;
        }
    }
}
