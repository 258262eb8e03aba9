//! From text to syntax, in bounded time, with each name spelled as its table spells it.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};

use arrow::datatypes::SchemaRef;
use datafusion::sql::sqlparser::ast::{Expr, Statement};
use datafusion::sql::sqlparser::dialect::Dialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};
use skyweave_error::{Error, Result, invalid};

use super::syntax::check_syntax;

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
pub(crate) fn parse(text: &str, tables: &[(&str, &SchemaRef)]) -> Result<(Statement, bool)> {
    let mut tokens = tokenize(text)?;
    let is_explain = keyword(tokens.first()) == Keyword::EXPLAIN;
    tokens.drain(..usize::from(is_explain));
    match (keyword(tokens.first()), keyword(tokens.get(1))) {
        (Keyword::SHOW, Keyword::TABLES) => {
            tokens.splice(..2, tokenize("SELECT * FROM information_schema.tables")?);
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
    match <[Statement; 1]>::try_from(statements) {
        Ok([statement]) => check_syntax(&statement).map(|()| (statement, is_explain)),
        Err(_) => Err(invalid!("there is more than one statement; send each by itself")),
    }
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

fn tokenize(text: &str) -> Result<Vec<TokenWithSpan>> {
    let mut tokens = tokens(text)?;
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let (mut words, mut depth, mut before) = (0, 0_usize, &Token::EOF);
    for TokenWithSpan { token, .. } in &tokens {
        match token {
            Token::LParen => depth += 1,
            Token::RParen => depth = depth.saturating_sub(1),
            Token::Comma | Token::Number(..) | Token::SingleQuotedString(_) => {}
            Token::Minus if matches!(before, Token::Comma | Token::LParen) => {}
            Token::Word(_) => words += 1,
            _ if OPERATORS.split(' ').any(|operator| operator == token.to_string()) => words += 1,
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
/// it first had. After this, names are compared exactly.
fn respell(tokens: &mut [TokenWithSpan], tables: &[(&str, &SchemaRef)]) {
    let lowercase = |token: &TokenWithSpan| match &token.token {
        Token::Word(word) => Some(word.value.to_lowercase()),
        _ => None,
    };
    let mentioned: HashSet<_> = tokens.iter().filter_map(lowercase).collect();
    let mut known: HashMap<String, HashSet<&str>> = HashMap::new();
    for (table, schema) in
        tables.iter().filter(|(table, _)| mentioned.contains(&table.to_lowercase()))
    {
        for name in schema.fields().iter().map(|field| field.name().as_str()).chain([*table]) {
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

/// Standard SQL, for a parser that gives up after so many steps. Left to itself it tries each level
/// of nested casts in two ways, and so takes for ever over a mistake inside a few dozen.
#[derive(Debug, Default)]
struct Metered {
    steps_left: Cell<usize>,
}

impl Dialect for Metered {
    fn is_identifier_start(&self, character: char) -> bool {
        character.is_alphabetic() || character == '_'
    }

    fn is_identifier_part(&self, character: char) -> bool {
        character.is_alphanumeric() || character == '_'
    }

    fn parse_prefix(&self, _: &mut Parser<'_>) -> Option<Result<Expr, ParserError>> {
        self.steps_left.set(self.steps_left.get().saturating_sub(1));
        (self.steps_left.get() == 0).then_some(Err(ParserError::RecursionLimitExceeded))
    }

    fn supports_bitwise_shift_operators(&self) -> bool {
        true
    }

    fn supports_filter_during_aggregation(&self) -> bool {
        true
    }

    fn supports_select_wildcard_exclude(&self) -> bool {
        true
    }
}
