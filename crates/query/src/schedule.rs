//! Answering every unit once, a few at a time, and no faster than the reader reads.

use std::pin::Pin;

use futures::future::{Either, select};
use futures::stream::{self, FuturesUnordered, Stream, StreamExt};
use skyweave_error::Result;

use crate::unit::bundled;
use crate::{Piece, Unit};

/// The pieces of `bundles` and of whatever they leave over, as they finish, each with its room.
///
/// `begin` waits until there is memory for a bundle, and gives the future of its piece. No further
/// bundle is planned meanwhile, so a plan is never much larger than the memory that it was given.
///
/// At most `width` are under way or waiting to be read. The stream ends after the last piece or
/// after the first error, so an answer that ends without an error is complete.
pub fn schedule<Bundle, Room, Begun, Answered>(
    bundles: impl Iterator<Item = Bundle>,
    width: usize,
    begin: impl FnMut(Bundle) -> Begun,
) -> impl Stream<Item = Result<(Piece, Room)>>
where
    Bundle: From<Vec<Unit>>,
    Begun: Future<Output = Answered>,
    Answered: Future<Output = Result<(Piece, Room)>>,
{
    let (left_over, waiting, running) = Default::default();
    let start = Schedule { bundles: bundles.fuse(), width, begin, left_over, waiting, running };
    stream::try_unfold(start, |mut schedule| async {
        let Some((mut piece, room)) = schedule.next_piece().await.transpose()? else {
            return Ok(None);
        };
        // Units may be handed back as they were, for being too much together. So no more than half
        // of them share a request again.
        let rest = std::mem::take(&mut piece.rest);
        let most_units = rest.len().div_ceil(2);
        schedule.left_over.extend(bundled(rest, most_units));
        Ok(Some(((piece, room), schedule)))
    })
}

struct Schedule<Bundles, Begin, Begun, Answered> {
    bundles: Bundles,
    width: usize,
    begin: Begin,
    left_over: Vec<Vec<Unit>>,
    /// The one bundle that is waiting for memory.
    waiting: Option<Pin<Box<Begun>>>,
    running: FuturesUnordered<Answered>,
}

impl<Bundles, Begin, Begun, Answered> Schedule<Bundles, Begin, Begun, Answered>
where
    Bundles: Iterator<Item: From<Vec<Unit>>>,
    Begin: FnMut(Bundles::Item) -> Begun,
    Begun: Future<Output = Answered>,
    Answered: Future,
{
    async fn next_piece(&mut self) -> Option<Answered::Output> {
        loop {
            if self.waiting.is_none() && self.running.len() < self.width {
                // Taking the newest left-overs first keeps their number near the depth of their division.
                let bundle = self.left_over.pop().map(From::from).or_else(|| self.bundles.next());
                self.waiting = bundle.map(|bundle| Box::pin((self.begin)(bundle)));
            }
            let Some(waiting) = &mut self.waiting else { return self.running.next().await };
            let answered = match select(waiting, self.running.next()).await {
                Either::Left((answered, _)) => answered,
                Either::Right((None, waiting)) => waiting.await,
                Either::Right((piece, _)) => return piece,
            };
            self.waiting = None;
            self.running.push(answered);
        }
    }
}
