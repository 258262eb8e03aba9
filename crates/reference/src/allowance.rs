//! What a correct answer must and may say about one left row, given that rounding differs.

use crate::astrometry::RELATIVE_TOLERANCE;
use crate::neighbours::{Neighbour, Neighbours};
use crate::question::{Find, Keep, Question};
use crate::source::Source;

/// How far two correct separations may differ. Rounding an RA near 360 to radians costs 1e-10".
pub const TOLERANCE_ARCSEC: f64 = 1e-9;

/// A row that a correct answer may hold.
#[derive(Clone, Copy)]
pub(crate) struct Allowed {
    /// `None` stands for the row that says "unmatched".
    pub(crate) partner: Option<Neighbour>,
    /// Whether every correct answer holds it.
    pub(crate) required: bool,
    /// How much of [`Allowance::room`] it takes. "Unmatched" takes all, which rules out any pair.
    pub(crate) size: usize,
}

/// The rows that an answer may hold, and how many of them: of two tied rows, one but not both.
#[derive(Default)]
pub(crate) struct Allowance {
    pub(crate) rows: Vec<Allowed>,
    pub(crate) fewest: usize,
    pub(crate) room: usize,
}

impl Allowance {
    pub(crate) fn of(question: &Question, neighbours: &Neighbours, left: usize) -> Self {
        let mut partners = Self::partners(question, neighbours, left);
        let (may_be_alone, must_be_alone) = (partners.fewest == 0, partners.rows.is_empty());

        let mut are_any_turned = false;
        partners.rows.retain_mut(|row| {
            let turned = row.partner.and_then(|to| neighbours.listed_instead(left, &to));
            are_any_turned |= turned.is_some();
            row.required &= turned.is_none();
            turned.is_none_or(|turned| !turned.is_sure)
        });
        if are_any_turned {
            partners = Self::any_of(partners.rows);
        }

        let mut allowance =
            if question.keep == Keep::Unmatched { Self::default() } else { partners };
        if question.keep != Keep::Matched && may_be_alone {
            let must_appear = must_be_alone || question.keep == Keep::Left;
            allowance.fewest = usize::from(must_appear);
            allowance.room = allowance.room.max(1);
            let size = allowance.room;
            allowance.rows.push(Allowed { partner: None, required: must_be_alone, size });
        }
        if question.borderline.is_some_and(|borderline| borderline[left]) {
            allowance.fewest = 0;
            allowance.rows.iter_mut().for_each(|row| row.required = false);
        }
        allowance
    }

    fn partners(question: &Question, neighbours: &Neighbours, left: usize) -> Self {
        let (near, right_rows) = (neighbours.of_left(left), question.right_rows());
        let k = match question.find {
            Find::All => usize::MAX,
            Find::Nearest(k) => k,
            Find::Mutual | Find::Best => 1,
        };
        let mut fewest = near.iter().filter(|neighbour| neighbour.is_sure).count().min(k);
        let mut rows = Vec::new();
        for partner in &near {
            let mut standing = Standing::among(&near, partner, (question.find, k), right_rows);
            if question.find == Find::Mutual && standing != Standing::Out {
                let rivals = neighbours.of_right(partner.row);
                let back = Neighbour { row: left, ..*partner };
                let returned = Standing::among(&rivals, &back, (question.find, 1), question.left);
                standing = standing.min(returned);
                if returned != Standing::In {
                    fewest = 0;
                }
            }
            if standing != Standing::Out {
                let required = standing == Standing::In && partner.is_sure;
                rows.push(Allowed { partner: Some(*partner), required, size: 1 });
            }
        }
        Self { fewest, room: rows.len().min(k), rows }
    }

    fn any_of(rows: Vec<Allowed>) -> Self {
        Self { fewest: rows.iter().filter(|row| row.required).count(), room: rows.len(), rows }
    }
}

/// Whether a neighbour is one of the nearest so many.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Out,
    Tied,
    In,
}

impl Standing {
    fn among(
        all: &[Neighbour],
        one: &Neighbour,
        (find, k): (Find, usize),
        rows: &[Source],
    ) -> Self {
        // Identical positions round identically, so their tie must be broken by the rule.
        let surely_before = |a: &Neighbour, b: &Neighbour| {
            let (lead, tolerance) = match find {
                Find::Best => {
                    (a.offset.log_likelihood - b.offset.log_likelihood, RELATIVE_TOLERANCE)
                }
                _ => (b.sep_arcsec - a.sep_arcsec, TOLERANCE_ARCSEC),
            };
            lead > tolerance
                || (lead == 0.0
                    && rows[a.row].position_deg() == rows[b.row].position_deg()
                    && (&rows[a.row].id, a.row) < (&rows[b.row].id, b.row))
        };
        let others = || all.iter().filter(|other| other.row != one.row);
        if all.len() <= k {
            Self::In
        } else if others().filter(|other| surely_before(other, one)).take(k).count() == k {
            Self::Out
        } else if others().filter(|other| !surely_before(one, other)).take(k).count() == k {
            Self::Tied
        } else {
            Self::In
        }
    }
}
