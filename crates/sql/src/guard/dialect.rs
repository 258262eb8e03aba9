//! The dialect that statements are read in.

use std::cell::Cell;

use datafusion::sql::sqlparser::ast::Expr;
use datafusion::sql::sqlparser::dialect::{Dialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;

/// Standard SQL, for a parser that gives up after so many steps. Left to itself it tries each level
/// of nested casts in two ways, and so takes for ever over a mistake inside a few dozen.
#[derive(Debug, Default)]
pub(super) struct Metered {
    pub(super) steps_left: Cell<usize>,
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

    /// Left to itself, the parser takes the last word of `a ISNULL` for a name.
    fn get_next_precedence(&self, parser: &Parser<'_>) -> Option<Result<u8, ParserError>> {
        null_test(parser).map(|_| Ok(self.prec_value(Precedence::Is)))
    }

    /// Left to itself, the parser reads `a IS DISTINCT FROM b AND c` as being about `b AND c`.
    fn parse_infix(
        &self,
        parser: &mut Parser<'_>,
        left: &Expr,
        precedence: u8,
    ) -> Option<Result<Expr, ParserError>> {
        use Keyword::{DISTINCT, FROM, IS, NOT};
        if matches!(left, Expr::Exists { negated: true, .. })
            && precedence > self.prec_value(Precedence::UnaryNot)
        {
            // The NOT is to come last, but has been taken into the EXISTS already.
            let problem = "a test of NOT EXISTS needs brackets, as in '(NOT EXISTS (...)) IS NULL'";
            return Some(Err(ParserError::ParserError(problem.into())));
        }
        if let Some(test) = null_test(parser) {
            parser.advance_token();
            return Some(Ok(test(Box::new(left.clone()))));
        }
        let test = if parser.parse_keywords(&[IS, DISTINCT, FROM]) {
            Expr::IsDistinctFrom
        } else if parser.parse_keywords(&[IS, NOT, DISTINCT, FROM]) {
            Expr::IsNotDistinctFrom
        } else {
            return None;
        };
        let right = parser.parse_subexpr(self.prec_value(Precedence::Is));
        Some(right.map(|right| test(Box::new(left.clone()), Box::new(right))))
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

/// The test that the next word stands for, if it is `ISNULL` or `NOTNULL`.
fn null_test(parser: &Parser<'_>) -> Option<fn(Box<Expr>) -> Expr> {
    match &parser.peek_token_ref().token {
        next if is_bare(next, "ISNULL") => Some(Expr::IsNull),
        next if is_bare(next, "NOTNULL") => Some(Expr::IsNotNull),
        _ => None,
    }
}

/// Whether `token` is that word, in any case and without quotes.
pub(super) fn is_bare(token: &Token, spelling: &str) -> bool {
    matches!(token, Token::Word(word)
        if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(spelling))
}
