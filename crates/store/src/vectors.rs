//! Running a loop with the widest vector instructions that this processor has.

/// Runs `$body`, which is compiled once for each width of vectors. All give the same bits.
macro_rules! vectorised {
    ($body:expr) => {
        skyweave_sky::with_vectors(
            #[inline(always)]
            move || $body,
        )
    };
}
pub(crate) use vectorised;

/// Sets each of `to` from itself and its counterpart in `from`.
#[inline(always)]
pub(crate) fn update<To: Copy, From: Copy>(
    to: &mut [To],
    from: &[From],
    change: impl Fn(To, From) -> To,
) {
    vectorised!(for (to, &from) in to.iter_mut().zip(from) {
        *to = change(*to, from);
    })
}

/// The least and the greatest of some words.
pub(crate) fn bounds(words: &[u64]) -> (u64, u64) {
    vectorised!({
        let (mut least, mut greatest) = (u64::MAX, 0);
        for &word in words {
            (least, greatest) = (least.min(word), greatest.max(word));
        }
        (least, greatest)
    })
}
