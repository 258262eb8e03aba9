//! Keeping what the leader sends to gateways from growing with their number.
//!
//! An answer brings the entries that its gateway lacks, which saves a round trip. But every gateway needs
//! every entry, and the leader's link is the one that all commits pass. So the leader sends only a few
//! times what is appended. Beyond that it leaves the entries out, and the gateway reads them from
//! another member. See journal/0864.

use tokio::time::Instant;

use super::Member;
use crate::protocol::{Ask, Proposal, Said, Wanted};

/// So many gateways never go without, however busy they are.
const COPIES_OF_AN_ENTRY: usize = 6;

/// Those copies would serve few of more gateways than this, and so the leader saves them.
const MOST_CLIENTS: usize = 2 * COPIES_OF_AN_ENTRY;

/// No gateway goes without while they all need under 4 MiB a second besides. These are in pieces.
const PIECES_PER_SECOND: f64 = 16.0;
const MOST_PIECES_SAVED_UP: f64 = 8.0;

/// How far the leader is ahead of its allowance, and when that was worked out.
#[derive(Default)]
pub(super) struct Allowance {
    spent_pieces: f64,
    at: Option<Instant>,
}

/// How many bytes `ask` would append and which entries it wants, if its answer can bring any.
pub(super) fn appended_by(ask: &Ask) -> Option<(usize, Wanted)> {
    match ask {
        Ask::Propose(Proposal { data, wanted, .. })
        | Ask::Forwarded(Proposal { data, wanted, .. }) => Some((data.len(), *wanted)),
        Ask::Read { wanted, .. } | Ask::Follow { wanted, .. } => Some((0, *wanted)),
        _ => None,
    }
}

impl Member {
    /// Takes the entries out of what is `said`, if this member leads and has sent too many.
    pub(super) fn ration(&self, (appended_bytes, wanted): (usize, Wanted), said: &mut Said) {
        let (Said::Proposed { news, .. } | Said::Read(news)) = said else { return };
        let core = &mut *self.core.lock();
        let Some(running) = core.running().filter(|running| running.is_leader()) else { return };
        let copies = if running.rounds.clients() <= MOST_CLIENTS { COPIES_OF_AN_ENTRY } else { 0 };
        let in_pieces = |bytes: usize| bytes as f64 / self.settings.tuning.piece_bytes as f64;
        let (Allowance { spent_pieces, at }, now) = (&mut core.allowance, Instant::now());
        let seconds = at.replace(now).map_or(0.0, |last| (now - last).as_secs_f64());
        let earned = seconds * PIECES_PER_SECOND + in_pieces(copies * appended_bytes);
        *spent_pieces = (*spent_pieces - earned).max(0.0);
        let entries = news.page.iter().flat_map(|page| &page.entries);
        let cost = in_pieces(entries.map(|entry| entry.data.len()).sum());
        // A gateway that names a stretch has nobody else to ask, or it would have.
        if matches!(wanted, Wanted::After(_)) && cost > 0.0 {
            match *spent_pieces < MOST_PIECES_SAVED_UP {
                true => *spent_pieces += cost,
                false => news.page = None,
            }
        }
    }
}
