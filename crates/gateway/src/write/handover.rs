//! The direct route's second half: committing what the nodes vouch for, and completing its receipt.

use std::sync::Arc;

use skyweave_batch::Audit;
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Catalog, Match, Segment, State, Target, Version};
use skyweave_protocol::{Brief, Handover, Ingest, Remainder, Seal, Voucher};
use skyweave_sky::Cell;

use super::Writer;
use super::commit::{Pending, Route};
use crate::replication::staging::Staging;

impl Writer {
    /// Whatever comes of this, nothing is discarded, for another gateway may commit the same vouchers.
    pub(crate) async fn take_over(
        self: &Arc<Self>,
        handover: Handover,
        author: Option<skyweave_ledger::Author>,
    ) -> Result<Remainder> {
        let direct = self.view.settings.direct.as_ref().ok_or_else(|| {
            Error::Unavailable(
                "this gateway takes only visits that it relays; send the rows".into(),
            )
        })?;
        let brief = direct.seal.open(&handover.brief)?;
        let vouchers = handover.vouchers.iter().map(|voucher| direct.seal.open(voucher));
        let vouchers = vouchers.collect::<Result<Vec<_>>>()?;
        self.view.enrol().await?;
        let known = self.view.roster.ledger.known();
        if known.cluster != Some(brief.visit.cluster) {
            return Err(Error::Unavailable(
                "nothing was applied, for the vouchers are from another cluster; send the rows again".into(),
            ));
        }
        let ingest = Ingest {
            author,
            may_evolve: brief.visit.may_evolve,
            ..handover.as_ingest(&brief.visit)
        };
        self.view.check_era(ingest.as_of, ingest.era).await?;
        let segments = all_segments(&brief, &vouchers)?;
        let Audit { fingerprint, seen, .. } = audit(&brief, &vouchers, &direct.seal)?;
        let mut arrival = self.arrive(&ingest).await?;
        let credit =
            self.grant_credit(&ingest, segments.iter().map(|of| (of.cell, of.bytes))).await?;
        let target = Target::Existing(brief.visit.created, brief.planned);
        let batch = Pending::new(&ingest, target, fingerprint, &seen);
        // None of the visit's segments is named after this staging, so its end discards none of them.
        let staging = Staging::new(self.view.roster.lease(&known), brief.position);
        if known.version() < brief.planned {
            self.view.roster.latest().await?;
        }
        let route = Route::Alone { staging, segments, epoch: brief.epoch, _credit: credit };
        let stored = self.commit(batch, route, &mut arrival.stopwatch).await;
        let stored = stored.or_else(|refusal| self.stored_despite(&ingest, refusal))?;

        let is_as_assumed = super::assuming::holds(&brief, &seen, &stored.state);
        let stands = |voucher: &Voucher| {
            voucher.is_matched
                && is_as_assumed
                && is_undisturbed(&stored.state, &brief, stored.version, &voucher.segments)
        };
        let standing: Vec<_> = vouchers.iter().map(stands).collect();
        let settled = vouchers.iter().zip(&standing).filter(|(_, stands)| **stands);
        let mut settled: Vec<Cell> =
            settled.flat_map(|(voucher, _)| &voucher.segments).map(|of| of.cell).collect();
        settled.sort_unstable();
        let of_match = |matched: &Option<_>| if matched.is_some() { &settled[..] } else { &[] };
        let settled: Vec<_> = brief.matched.iter().map(of_match).collect();
        let acknowledgement = self.receipts.acknowledge(&ingest, stored, &settled, arrival).await?;
        metrics::counter!("skyweave_direct_visits_total").increment(1);
        Ok(Remainder { acknowledgement, standing })
    }
}

/// The vouchers' segments, if they are the brief's, each of them once.
fn all_segments(brief: &Brief, vouchers: &[Voucher]) -> Result<Vec<Segment>> {
    let mut segments: Vec<_> = vouchers.iter().flat_map(|of| of.segments.clone()).collect();
    segments.sort_unstable_by_key(|segment| segment.id.number);
    if vouchers.iter().any(|voucher| voucher.staging != brief.staging)
        || !segments.iter().map(|segment| segment.id.number).eq(0..brief.cells.len() as u32)
    {
        return Err(invalid!("the vouchers are not those of the visit; send one for each order"));
    }
    Ok(segments)
}

/// The visit's audit as the nodes made it, if its rows are those that its sender declared,
/// and every margin has just the rows that it should.
fn audit(brief: &Brief, vouchers: &[Voucher], seal: &Seal) -> Result<Audit> {
    let unmasked = |Voucher { audit, segments, .. }: &Voucher| {
        let mask = segments.first().map_or(0, |segment| seal.secret(segment.id.staging));
        Audit { balance: audit.balance.wrapping_sub(mask), ..audit.clone() }
    };
    let total = Audit::total(&Vec::from_iter(vouchers.iter().map(unmasked)));
    let Audit { fingerprint, balance, .. } = total;
    if fingerprint != brief.visit.fingerprint
        || balance != Audit::balance_of(fingerprint.rows, seal.secret(brief.staging))
    {
        tracing::warn!(key = brief.visit.key, "a visit was not cut as its sender said");
        return Err(Error::Unavailable(
            "nothing was applied, for the visit was not cut as its sender said; send the rows"
                .into(),
        ));
    }
    Ok(total)
}

/// Whether the catalogs that the nodes matched have, at `version`, just what they had for the plan
/// in the cells of `segments`. Margins commit with their rows, so no other cell can matter, but
/// for the rows of log segments, which have no margins.
fn is_undisturbed(state: &State, brief: &Brief, version: Version, segments: &[Segment]) -> bool {
    let matches = brief.visit.matches.iter().zip(&brief.matched);
    let mut names = matches.filter(|(_, matched)| matched.is_some()).map(|(of, _)| of);
    let has_same_columns = |own: &Catalog| own.shapes.at(brief.planned) == own.shapes.at(version);
    let is_same = |Match { catalog: name, radius, .. }: &Match| {
        let Ok(right) = state.catalogs.at(name, version) else { return false };
        let mut near = segments.iter().flat_map(|of| {
            let tail =
                right.segments.tail_near(of.cell, radius.angle().min(right.layout.margin.angle()));
            right.segments.cut_overlapping(of.cell).chain(tail)
        });
        right.has_only_gained(brief.planned, version)
            && near.all(|of| of.versions.newest <= brief.planned || of.versions.oldest > version)
    };
    // A catalog forgets the segments that only expired versions had.
    state.catalogs.at(&brief.visit.catalog, version).is_ok_and(has_same_columns)
        && brief.planned < version
        && state.calendar.horizon <= version
        && names.all(is_same)
}
