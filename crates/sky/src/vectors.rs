//! Running a loop with the widest vector instructions that this processor has.
//!
//! One build runs on every x86-64 processor, so the compiler may not assume more than SSE2. A loop
//! that is passed to [`with_vectors`] is compiled once for each level, and one is chosen when it
//! runs. Rust never fuses or reorders arithmetic, so every level gives the same bits.
//! To check that, or to time a lower level, set `SKYWEAVE_VECTOR_BITS` to 256 or 128.

/// The widest vectors that may be used, if the processor has them.
#[cfg(target_arch = "x86_64")]
#[inline]
fn most_bits() -> u32 {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
    // This takes no lock, which a forked process could inherit.
    static KNOWN: AtomicU32 = AtomicU32::new(0);
    #[cold]
    fn look_up() -> u32 {
        let chosen = std::env::var("SKYWEAVE_VECTOR_BITS").ok().and_then(|bits| bits.parse().ok());
        KNOWN.store(chosen.unwrap_or(u32::MAX).max(1), Relaxed);
        KNOWN.load(Relaxed)
    }
    Some(KNOWN.load(Relaxed)).filter(|&bits| bits > 0).unwrap_or_else(look_up)
}

/// Runs `work` with the widest vector instructions that this processor has.
///
/// Only code that is inlined gets them, so mark the closure `#[inline(always)]`.
#[inline]
#[cfg_attr(target_arch = "x86_64", expect(unsafe_code, reason = "the level is known only now"))]
pub fn with_vectors<T>(work: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    {
        macro_rules! try_level {
            ($bits:literal: $($feature:tt),+) => {
                if most_bits() >= $bits && $(is_x86_feature_detected!($feature))&&+ {
                    $(#[target_feature(enable = $feature)])+
                    fn run<T>(work: impl FnOnce() -> T) -> T {
                        work()
                    }
                    // SAFETY: the processor has just been seen to have every feature that `run` uses.
                    return unsafe { run(work) };
                }
            };
        }
        try_level!(512: "avx512f", "avx512dq", "avx512vl", "avx512bw", "bmi1", "bmi2", "popcnt");
        try_level!(256: "avx2", "bmi1", "bmi2", "popcnt");
    }
    work()
}
