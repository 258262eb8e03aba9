//! The senders of a load: whose each is, when it takes its batches, and when those are due.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::shape::{Pipeline, Sender};
use super::trouble::{Trouble, TroubleKind};

/// After an outage, a sender is in doubt of the batches that it sent in so long before it.
const DOUBT: Duration = Duration::from_secs(2);

/// Why a batch is sent. Each of these is reported apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stream {
    /// It has just been taken, at the usual pace.
    Live,
    /// It is part of a surge or a flood.
    Excess,
    /// It was taken during an outage.
    Backlog,
    /// It was sent just before an outage, and this is its second sending.
    Again,
}

impl Stream {
    pub(super) fn is_live(self) -> bool {
        self == Self::Live
    }

    /// Whether its batches wait in the sender for an outage to end.
    pub(super) fn is_held(self) -> bool {
        matches!(self, Self::Backlog | Self::Again)
    }
}

/// A time in which a feed takes its batches evenly.
#[derive(Clone, Copy)]
struct Stretch {
    length: Duration,
    batches_per_second: f64,
    stream: Stream,
}

impl Stretch {
    fn batches(&self) -> f64 {
        self.batches_per_second * self.length.as_secs_f64()
    }
}

/// One camera. No other feed visits its fields.
#[derive(Clone)]
pub(super) struct Feed {
    pub(super) user: usize,
    /// One after another, from the start of the load.
    pace: Vec<Stretch>,
    /// The share of a visit by which it lags, so that cameras do not all send at one instant.
    lag: f64,
    outage: Option<Range<Duration>>,
}

impl Feed {
    /// How many batches it takes in all.
    pub(super) fn batches(&self) -> f64 {
        self.pace.iter().map(Stretch::batches).sum()
    }

    /// When it takes the batch that has so many `before` it, if it ever does, and why.
    /// It takes `together` batches at each instant.
    pub(super) fn taking(&self, before: usize, together: usize) -> Option<(Duration, Stream)> {
        let (mut before, mut start) = (before as f64 + self.lag * together as f64, Duration::ZERO);
        for stretch in &self.pace {
            let into = Duration::try_from_secs_f64(before / stretch.batches_per_second);
            if let Some(into) = into.ok().filter(|into| *into < stretch.length) {
                return Some((start + into, stretch.stream));
            }
            (before, start) = ((before - stretch.batches()).max(0.0), start + stretch.length);
        }
        None
    }

    /// Each time at which a batch that was `taken` for a `stream` is due.
    pub(super) fn sendings(&self, taken: Duration, stream: Stream) -> Vec<(Duration, Stream)> {
        match &self.outage {
            Some(outage) if outage.contains(&taken) => vec![(outage.end, Stream::Backlog)],
            Some(outage) if (taken..=taken + DOUBT).contains(&outage.start) => {
                vec![(taken, stream), (outage.end, Stream::Again)]
            }
            _ => vec![(taken, stream)],
        }
    }
}

impl Pipeline {
    pub(super) fn feeds(&self, draws: &mut ChaCha8Rng) -> Vec<Feed> {
        let stretch =
            |stream, length, batches_per_second| Stretch { length, batches_per_second, stream };
        let usual = |length| stretch(Stream::Live, length, self.batches_per_second);
        let camera = |number| Feed {
            user: if self.sender == Sender::Array { 0 } else { number },
            pace: vec![usual(self.duration)],
            lag: if number == 0 { 0.0 } else { draws.random() },
            outage: None,
        };
        let mut feeds = Vec::from_iter((0..self.cameras).map(camera));
        let Some(trouble @ Trouble { kind, at, length }) = self.trouble else { return feeds };
        let first_users = feeds.iter_mut().filter(|feed| feed.user == 0);
        match kind {
            TroubleKind::Surge(rate) => {
                let after = usual(self.duration - trouble.span().end);
                let pace = vec![usual(at), stretch(Stream::Excess, length, rate), after];
                feeds.iter_mut().for_each(|feed| feed.pace = pace.clone());
            }
            TroubleKind::Flood(rate) => {
                let pace =
                    vec![stretch(Stream::Excess, at, 0.0), stretch(Stream::Excess, length, rate)];
                let floods = first_users.map(|feed| Feed { pace: pace.clone(), ..feed.clone() });
                let floods = Vec::from_iter(floods);
                feeds.extend(floods);
            }
            TroubleKind::Outage => first_users.for_each(|feed| feed.outage = Some(trouble.span())),
            TroubleKind::Fault => {}
        }
        feeds
    }
}
