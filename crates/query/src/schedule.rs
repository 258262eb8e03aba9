//! Answering every unit once, a few at a time, and no faster than the reader reads.

use futures::stream::{self, FuturesUnordered, Stream, StreamExt};
use skyweave_error::Result;

use crate::{Piece, Unit};

/// The pieces of `units` and of whatever they leave over, as they finish.
///
/// At most `width` are under way or waiting to be read. The stream ends after the last piece or
/// after the first error, so an answer that ends without an error is complete.
pub fn schedule<Answered: Future<Output = Result<Piece>>>(
    units: impl Iterator<Item = Unit>,
    width: usize,
    answer: impl FnMut(Unit) -> Answered,
) -> impl Stream<Item = Result<Piece>> {
    let start = (units.fuse(), answer, Vec::new(), FuturesUnordered::new());
    stream::try_unfold(
        start,
        move |(mut units, mut answer, mut left_over, mut running)| async move {
            // Taking the newest left-overs first keeps their number near the depth of their division.
            while running.len() < width
                && let Some(unit) = left_over.pop().or_else(|| units.next())
            {
                running.push(answer(unit));
            }
            let Some(mut piece) = running.next().await.transpose()? else { return Ok(None) };
            left_over.append(&mut piece.rest);
            Ok(Some((piece, (units, answer, left_over, running))))
        },
    )
}
