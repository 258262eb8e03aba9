//! Answering every unit once, a few at a time, and no faster than the reader reads.

use futures::stream::{self, FuturesUnordered, Stream, StreamExt};
use skyweave_error::Result;

use crate::{Piece, Unit};

/// The pieces of `bundles` and of whatever they leave over, as they finish, each with its room.
///
/// At most `width` are under way or waiting to be read. The stream ends after the last piece or
/// after the first error, so an answer that ends without an error is complete.
pub fn schedule<Bundle: From<Unit>, Room, Answered: Future<Output = Result<(Piece, Room)>>>(
    bundles: impl Iterator<Item = Bundle>,
    width: usize,
    answer: impl FnMut(Bundle) -> Answered,
) -> impl Stream<Item = Result<(Piece, Room)>> {
    let start = (bundles.fuse(), answer, Vec::new(), FuturesUnordered::new());
    stream::try_unfold(
        start,
        move |(mut bundles, mut answer, mut left_over, mut running)| async move {
            // Taking the newest left-overs first keeps their number near the depth of their division.
            while running.len() < width
                && let Some(bundle) = left_over.pop().map(Bundle::from).or_else(|| bundles.next())
            {
                running.push(answer(bundle));
            }
            let Some((mut piece, room)) = running.next().await.transpose()? else {
                return Ok(None);
            };
            left_over.append(&mut piece.rest);
            Ok(Some(((piece, room), (bundles, answer, left_over, running))))
        },
    )
}
