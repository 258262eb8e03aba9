//! The small part of SQL that a condition may use.
//!
//! Any reader can send a condition, and all of SQL is too much to plan safely: a few dozen nested
//! casts take for ever to parse, and some functions allocate whatever they are told to. So before
//! anything is parsed, each word but a few keywords is quoted, which leaves it a mere name.

use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer, Whitespace};
use skyweave_error::{Result, invalid};

use crate::Condition;

const KEYWORDS: &str = "and or not in is null true false between like ilike";

const FUNCTIONS: &str = "abs acos asin atan atan2 ceil cos degrees exp floor isnan ln log log10 \
    pi pow power radians round sin sqrt tan lower upper starts_with ends_with";

/// Each of these is a keyword only before a constant, so a column may still be called `date`.
const TYPED_CONSTANTS: &str = "date interval timestamp";

const INTERVAL_UNITS: &str = "year month week day hour minute second millisecond microsecond";

const OPERATORS: &str = "+ - * / % = == <> != < <= > >= & | ( ) , .";

/// Room for a list of ten thousand long ids.
const MOST_BYTES: usize = 1 << 18;

/// An expression is no deeper than it has words and operators. Planning recurses on that depth, and
/// takes time in its square.
const MOST_WORDS: usize = 256;

/// The parser may try what is inside a bracket twice.
const DEEPEST_BRACKETS: usize = 8;

/// Refuses conditions that are, all together, too large to plan.
pub(crate) fn check_size(conditions: &[Condition]) -> Result<()> {
    if conditions.iter().map(|condition| condition.sql.len()).sum::<usize>() > MOST_BYTES {
        return Err(invalid!("the conditions are over {MOST_BYTES} bytes long; shorten them"));
    }
    // The items of a list, with their signs, add no depth.
    let adds_depth = |pair: &&[Token]| {
        !matches!(
            pair,
            [Token::Comma, Token::Minus]
                | [_, Token::Comma | Token::Number(..) | Token::SingleQuotedString(_)]
        )
    };
    let mut words = conditions.len();
    for condition in conditions {
        words += tokens(&condition.sql)?.windows(2).filter(adds_depth).count();
    }
    if words > MOST_WORDS {
        return Err(invalid!(
            "the conditions have over {MOST_WORDS} words and operators; for many values, write 'id IN (1, 2, 3)'"
        ));
    }
    Ok(())
}

/// The same condition with its names quoted, if it uses nothing that is not allowed.
pub(crate) fn restrict(sql: &str) -> Result<String> {
    let (tokens, mut depth) = (tokens(sql)?, 0_usize);
    let (mut restricted, mut rest) = (Vec::new(), &tokens[..]);
    while let [token, following @ ..] = rest {
        if let Some((constant, after)) = typed_constant(rest) {
            restricted.push(constant);
            rest = after;
            continue;
        }
        rest = following;
        depth = (depth + usize::from(*token == Token::LParen))
            .saturating_sub((*token == Token::RParen).into());
        if depth > DEEPEST_BRACKETS {
            return Err(invalid!(
                "the condition has brackets over {DEEPEST_BRACKETS} deep; flatten it"
            ));
        }
        let is_called = following.first() == Some(&Token::LParen);
        restricted.push(match token {
            Token::Word(word) if word.quote_style.is_none() && is_among(KEYWORDS, &word.value) => word.value.clone(),
            Token::Word(word) if !is_called => quoted(&word.value, "\""),
            Token::Word(word) if is_among(FUNCTIONS, &word.value) => quoted(&word.value.to_lowercase(), "\""),
            Token::SingleQuotedString(text) => quoted(text, "'"),
            Token::Number(..) => token.to_string(),
            _ if is_among(OPERATORS, &token.to_string()) => token.to_string(),
            _ => {
                return Err(invalid!("a condition cannot use '{token}'; it may use {OPERATORS} {KEYWORDS}, constants such as INTERVAL '1 day', and the functions {FUNCTIONS}"));
            }
        });
    }
    Ok(restricted.join(" "))
}

/// A constant such as `INTERVAL '1 day'` that `tokens` begin with, and the tokens that follow it.
fn typed_constant(tokens: &[Token]) -> Option<(String, &[Token])> {
    fn bare(token: &Token) -> Option<&str> {
        let Token::Word(word) = token else { return None };
        word.quote_style.is_none().then_some(&word.value)
    }
    let [kind, value, rest @ ..] = tokens else { return None };
    let kind = bare(kind).filter(|kind| is_among(TYPED_CONSTANTS, kind))?;
    let is_unit = |word: &&str| is_among(INTERVAL_UNITS, word.trim_end_matches(['s', 'S']));
    let unit = rest.first().and_then(bare).filter(is_unit);
    let (text, rest) = match (value, unit.filter(|_| kind.eq_ignore_ascii_case("interval"))) {
        (Token::SingleQuotedString(amount) | Token::Number(amount, _), Some(unit)) => {
            (format!("{amount} {unit}"), &rest[1..])
        }
        (Token::SingleQuotedString(text), None) => (text.clone(), rest),
        _ => return None,
    };
    // The brackets keep DataFusion from taking a sign or a sum for a part of an interval.
    Some((format!("({kind} {})", quoted(&text, "'")), rest))
}

fn is_among(list: &str, word: &str) -> bool {
    list.split(' ').any(|item| item.eq_ignore_ascii_case(word))
}

fn quoted(text: &str, mark: &str) -> String {
    format!("{mark}{}{mark}", text.replace(mark, &mark.repeat(2)))
}

/// Only a line feed ends a `--` comment, so all that follows a lone carriage return would be lost.
pub fn check_comment_ends(token: &Token) -> Result<()> {
    match token {
        Token::Whitespace(Whitespace::SingleLineComment { comment, .. })
            if comment.trim_end().contains('\r') =>
        {
            Err(invalid!(
                "a comment's line ends in a carriage return alone; end it with a line feed"
            ))
        }
        _ => Ok(()),
    }
}

fn tokens(sql: &str) -> Result<Vec<Token>> {
    let tokens = Tokenizer::new(&GenericDialect, sql).tokenize();
    let mut tokens = tokens.map_err(|cause| {
        invalid!("cannot read the condition ({cause}); write SQL like 'mag < 20'")
    })?;
    tokens.iter().try_for_each(check_comment_ends)?;
    tokens.retain(|token| !matches!(token, Token::Whitespace(_)));
    Ok(tokens)
}
