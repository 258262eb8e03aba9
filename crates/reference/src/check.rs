//! Compares a claimed answer with what is allowed, as multisets, one left id at a time.

use std::cmp::Ordering;
use std::fmt;

use rayon::prelude::*;

use crate::allowance::{Allowance, Allowed, TOLERANCE_ARCSEC};
use crate::neighbours::Neighbours;
use crate::question::Question;
use crate::report::Report;
use crate::source::Id;

/// A row of somebody else's answer.
#[derive(Clone, Debug, PartialEq)]
pub struct Claim {
    /// The left row's id.
    pub left_id: Id,
    /// The right row's id, or `None` if the left row is said to be unmatched.
    pub right_id: Option<Id>,
    /// The separation. A pair without one is judged by its ids alone.
    pub sep_arcsec: Option<f64>,
}

impl Claim {
    /// The claim that two rows match.
    pub fn pair(left_id: impl Into<Id>, right_id: impl Into<Id>, sep_arcsec: f64) -> Self {
        let (right_id, sep_arcsec) = (Some(right_id.into()), Some(sep_arcsec));
        Self { left_id: left_id.into(), right_id, sep_arcsec }
    }

    /// The claim that a left row has no partner.
    pub fn unmatched(left_id: impl Into<Id>) -> Self {
        Self { left_id: left_id.into(), right_id: None, sep_arcsec: None }
    }
}

impl fmt::Display for Claim {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.right_id {
            Some(right_id) => write!(out, "{} with {right_id}", self.left_id)?,
            None => write!(out, "{} unmatched", self.left_id)?,
        }
        self.sep_arcsec.map_or(Ok(()), |sep_arcsec| write!(out, " at {sep_arcsec}\""))
    }
}

impl Question<'_> {
    /// Judges a claimed answer, whose rows may come in any order.
    ///
    /// A pair within [`TOLERANCE_ARCSEC`] of the radius, or of a tie with a row at another
    /// position, may go either way. Everything else is strict.
    pub fn check(&self, claims: &[Claim]) -> Report {
        let neighbours = Neighbours::new(*self);
        let id = |row: &usize| &self.left[*row].id;
        let mut asked: Vec<usize> = self.selected_rows().collect();
        asked.par_sort_unstable_by(|a, b| id(a).cmp(id(b)));
        let mut claims: Vec<&Claim> = claims.par_iter().collect();
        claims.par_sort_unstable_by(|a, b| {
            a.left_id.cmp(&b.left_id).then_with(|| Said::from(*a).order(&Said::from(*b)))
        });

        let about_asked = asked.par_chunk_by(|a, b| id(a) == id(b)).map(|rows| {
            let left_id = id(&rows[0]);
            let rest = &claims[claims.partition_point(|claim| claim.left_id < *left_id)..];
            let about = rest.iter().take_while(|claim| claim.left_id == *left_id);
            let allowances = rows.iter().map(|&row| Allowance::of(self, &neighbours, row));
            self.judge(left_id, allowances.collect(), about.map(|&claim| claim.into()).collect())
        });
        let about_others = claims
            .par_iter()
            .filter(|claim| asked.binary_search_by(|row| id(row).cmp(&claim.left_id)).is_err())
            .map(|&claim| self.judge(&claim.left_id, Vec::new(), vec![claim.into()]));
        about_asked.chain(about_others).reduce(Report::default, Report::merge)
    }

    /// Judges the sorted `claims` about all the left rows that have one id.
    fn judge(&self, left_id: &Id, allowances: Vec<Allowance>, mut claims: Vec<Said>) -> Report {
        let mut report = Report { rows: claims.len(), ..Report::default() };
        let fewest: usize = allowances.iter().map(|allowance| allowance.fewest).sum();
        let mut room: usize = allowances.iter().map(|allowance| allowance.room).sum();
        let mut allowed: Vec<(Said, Allowed)> = allowances
            .iter()
            .flat_map(|allowance| &allowance.rows)
            .map(|row| {
                let right_id = row.partner.map(|to| &self.right_rows()[to.row].id);
                (Said { right_id, sep_arcsec: row.partner.map(|to| to.sep_arcsec) }, *row)
            })
            .collect();
        allowed.sort_by(|a, b| a.0.order(&b.0).then(a.1.size.cmp(&b.1.size)));
        let (mut required, mut optional): (Vec<_>, Vec<_>) =
            allowed.iter().copied().partition(|(_, row)| row.required);
        report.borderline = optional.len();
        room -= required.len();

        let mut found = pair_off(&mut claims, &mut required, Said::compare);
        found.extend(pair_off(&mut claims, &mut optional, Said::compare));
        for remaining in [&mut required, &mut optional] {
            let by_id = pair_off(&mut claims, remaining, |a, b| a.right_id.cmp(&b.right_id));
            for (claim, _) in &by_id {
                report.wrong_separations.note(|| claim.about(left_id));
            }
            found.extend(by_id);
        }

        for (claim, row) in found.iter().filter(|(_, row)| !row.required) {
            match room.checked_sub(row.size) {
                Some(rest) => room = rest,
                None => report.extra.note(|| claim.about(left_id)),
            }
        }
        let choices_not_made = fewest.saturating_sub(found.len() + required.len());
        for (said, _) in required.iter().chain(optional.iter().take(choices_not_made)) {
            report.missing.note(|| said.about(left_id));
        }
        for claim in claims {
            let known = allowed.binary_search_by(|(said, _)| said.right_id.cmp(&claim.right_id));
            let kind = if known.is_ok() { &mut report.repeated } else { &mut report.extra };
            kind.note(|| claim.about(left_id));
        }
        report
    }
}

/// What a row says about its left id.
#[derive(Clone, Copy)]
struct Said<'a> {
    right_id: Option<&'a Id>,
    sep_arcsec: Option<f64>,
}

impl<'a> From<&'a Claim> for Said<'a> {
    fn from(claim: &'a Claim) -> Self {
        Self { right_id: claim.right_id.as_ref(), sep_arcsec: claim.sep_arcsec }
    }
}

impl Said<'_> {
    fn order(&self, other: &Self) -> Ordering {
        let sep_arcsec = |said: &Self| said.sep_arcsec.unwrap_or(f64::NEG_INFINITY);
        self.right_id.cmp(&other.right_id).then(sep_arcsec(self).total_cmp(&sep_arcsec(other)))
    }

    /// Like [`Said::order`], but a claim is equal to a truth that it agrees with.
    fn compare(claim: &Said, truth: &Said) -> Ordering {
        let close = claim.sep_arcsec.is_none_or(|claimed| {
            truth.sep_arcsec.is_some_and(|real| (claimed - real).abs() <= TOLERANCE_ARCSEC)
        });
        if close { claim.right_id.cmp(&truth.right_id) } else { claim.order(truth) }
    }

    fn about(&self, left_id: &Id) -> Claim {
        let (right_id, sep_arcsec) = (self.right_id.cloned(), self.sep_arcsec);
        Claim { left_id: left_id.clone(), right_id, sep_arcsec }
    }
}

/// Takes out of two sorted lists the entries that compare equal, one for one.
fn pair_off<'a>(
    claims: &mut Vec<Said<'a>>,
    allowed: &mut Vec<(Said, Allowed)>,
    compare: impl Fn(&Said, &Said) -> Ordering,
) -> Vec<(Said<'a>, Allowed)> {
    let mut pairs = Vec::new();
    let mut waiting = std::mem::take(claims).into_iter().peekable();
    allowed.retain(|(truth, row)| {
        while let Some(claim) = waiting.next_if(|claim| compare(claim, truth).is_lt()) {
            claims.push(claim);
        }
        let equal = waiting.next_if(|claim| compare(claim, truth).is_eq());
        pairs.extend(equal.map(|claim| (claim, *row)));
        equal.is_none()
    });
    claims.extend(waiting);
    pairs
}
