//! Running a loop with the widest vector instructions that this processor has.

/// Runs `$body`, which is compiled both with AVX2 and without. Both give the same bits.
macro_rules! vectorised {
    ($body:expr) => {
        $crate::vectors::run(
            #[inline(always)]
            move || $body,
        )
    };
}
pub(crate) use vectorised;

#[inline(always)]
pub(crate) fn run<T>(work: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn with_avx2<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        #[expect(unsafe_code, reason = "instructions can be chosen at run time in no other way")]
        // SAFETY: the processor has just been seen to have AVX2.
        return unsafe { with_avx2(work) };
    }
    work()
}

/// Sets each of `to` from itself and its counterpart in `from`.
#[inline(always)]
pub(crate) fn update<To: Copy, From: Copy>(
    to: &mut [To],
    from: &[From],
    change: impl Fn(To, From) -> To,
) {
    run(
        #[inline(always)]
        move || {
            for (to, &from) in to.iter_mut().zip(from) {
                *to = change(*to, from);
            }
        },
    )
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
