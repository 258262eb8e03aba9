//! Every pair within the radius is reported exactly once, and the result equals the reference.

use std::collections::BTreeSet;

use skyweave_ledger::Match;
use skyweave_protocol::Receipt;
use skyweave_reference::{Claim, Question, Report, Source};

use super::{Promise, completeness};
use crate::history::Parcel;
use crate::stars::claims;
use crate::statements::Sums;
use crate::world::World;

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

/// A receipt has a batch's pairs with all that its version shows, itself included.
pub(crate) fn on_receipt(world: &World, parcel: &Parcel, asked: &[Match], receipt: &Receipt) {
    let what = format!("the receipt of {}", parcel.key);
    if receipt.has_expired {
        if receipt.version >= world.history.lock().state.calendar.horizon {
            world.trace.violate(Promise::Completeness, format_args!("{what} expired too soon"));
        }
        return;
    }
    let own: BTreeSet<_> = parcel.rows.iter().map(|row| &row.id).collect();
    for Match { name, catalog, radius, .. } in asked {
        let matches = receipt.matches.iter().filter(|matches| matches.wanted.name == *name);
        let claims =
            matches.flat_map(|matches| claims(matches.batches.as_deref().unwrap_or_default()));
        let (inner, outer): (Vec<Claim>, _) =
            claims.partition(|claim| claim.right_id.as_ref().is_some_and(|id| own.contains(id)));
        let mut others: Vec<Source> = world.history.lock().rows(catalog, receipt.version);
        others.retain(|row| !own.contains(&row.id));
        let radius_arcsec = radius.angle().arcsec();
        let within = if *catalog == parcel.catalog { &parcel.rows[..] } else { &[] };
        let report = Question::between(&parcel.rows, &others, radius_arcsec).check(&outer);
        on_report(
            world,
            &what,
            &report.merge(Question::within(within, radius_arcsec).check(&inner)),
        );
    }
}
