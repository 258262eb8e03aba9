//! Every pair within the radius is reported exactly once, and the result equals the reference.

use std::collections::BTreeSet;

use skyweave_ledger::{Find, Keep, Match};
use skyweave_protocol::Receipt;
use skyweave_reference::{Claim, Question, Report, Source};

use super::{Promise, columns, completeness};
use crate::asked::with_rules;
use crate::history::Parcel;
use crate::stars::{claims, id};
use crate::statements::Sums;
use crate::world::World;

/// The one condition that a receipt may put on its right side.
pub(crate) const CONDITION: &str = "id % 3 > 0";

pub(crate) fn on_report(world: &World, what: &str, report: &Report) {
    world.trace.count("rows checked", report.rows);
    let wrong = [&report.extra, &report.repeated, &report.wrong_separations];
    if wrong.iter().any(|mistakes| mistakes.count > 0) {
        world.trace.violate(Promise::Exactness, format_args!("{what} is {report}"));
    }
    completeness::on_report(world, what, report);
}

pub(crate) fn on_sums(world: &World, what: &str, given: &[Sums], expected: &[Sums]) {
    world.trace.count("sums checked", given.len());
    if given != expected {
        world
            .trace
            .violate(Promise::Exactness, format_args!("{what} is {given:?}, not {expected:?}"));
    }
}

/// Whether a client has tried to cancel the matching of this batch.
pub(crate) fn was_cancelled(world: &World, parcel: &Parcel) -> bool {
    let matching = format!("match batch '{}' of {}", parcel.key, parcel.catalog);
    world.history.lock().cancelled_work.contains(&matching)
}

/// A receipt has a batch's pairs with all that its version shows, itself included.
pub(crate) fn on_receipt(world: &World, parcel: &Parcel, asked: &[Match], receipt: &Receipt) {
    let what = format!("the receipt of {}", parcel.key);
    if receipt.has_expired {
        if receipt.version >= world.history.lock().state.calendar.horizon {
            world.trace.violate(Promise::Completeness, format_args!("{what} expired too soon"));
        }
        return;
    }
    let is_cancelled = was_cancelled(world, parcel);
    let own: BTreeSet<_> = parcel.rows.iter().map(|row| &row.id).collect();
    for wanted in asked {
        let Match { name, catalog, columns, conditions, .. } = wanted;
        let what = format!("{wanted:?} in {what}");
        let table = receipt.matches.iter().find(|matches| matches.wanted.name == *name);
        // Its sender has tried to read such a table, and a fault has kept it from that.
        if is_cancelled && table.is_some_and(|table| table.batches.is_none()) {
            continue;
        }
        let batches = table.and_then(|table| table.batches.as_deref()).unwrap_or_default();
        if !columns.is_empty() {
            columns::on_rows(world, (&parcel.catalog, receipt.version), "left_", batches);
            columns::on_rows(world, (catalog, receipt.version), "right_", batches);
        }
        let mut right: Vec<Source> = world.history.lock().rows(catalog, receipt.version);
        right.retain(|row| conditions.is_empty() || id(row) % 3 > 0);
        let check = |question: Question<'_>, claims: &[Claim]| {
            with_rules(question, wanted.radius, wanted.find, wanted.keep).check(claims)
        };
        let report = if *catalog != parcel.catalog {
            check(Question::between(&parcel.rows, &right, 0.0), &claims(batches))
        } else if (wanted.find, wanted.keep) == (Find::All, Keep::Matched) {
            let is_inner =
                |claim: &Claim| claim.right_id.as_ref().is_some_and(|id| own.contains(id));
            let (inner, outer): (Vec<Claim>, _) = claims(batches).into_iter().partition(is_inner);
            right.retain(|row| !own.contains(&row.id));
            let report = check(Question::between(&parcel.rows, &right, 0.0), &outer);
            report.merge(check(Question::within(&parcel.rows, 0.0), &inner))
        } else {
            let selected = Vec::from_iter(right.iter().map(|row| own.contains(&row.id)));
            check(
                Question { selected: Some(&selected), ..Question::within(&right, 0.0) },
                &claims(batches),
            )
        };
        on_report(world, &what, &report);
    }
}
