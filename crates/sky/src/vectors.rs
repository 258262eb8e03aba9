//! Running a loop with the widest vector instructions that this processor has.
//!
//! One build runs on every x86-64 processor, so the compiler may not assume more than SSE2. A loop
//! that is passed to [`with_vectors`] is compiled once for each level, and one is chosen when it
//! runs. Rust never fuses or reorders arithmetic, so every level gives the same bits.

/// Runs `work` with the widest vector instructions that this processor has.
///
/// Only code that is inlined gets them, so mark the closure `#[inline(always)]`.
#[inline]
#[cfg_attr(target_arch = "x86_64", expect(unsafe_code, reason = "the level is known only now"))]
pub fn with_vectors<T>(work: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    {
        macro_rules! try_level {
            ($($feature:tt),+) => {
                if $(is_x86_feature_detected!($feature))&&+ {
                    $(#[target_feature(enable = $feature)])+
                    fn run<T>(work: impl FnOnce() -> T) -> T {
                        work()
                    }
                    // SAFETY: the processor has just been seen to have every feature that `run` uses.
                    return unsafe { run(work) };
                }
            };
        }
        try_level!("avx512f", "avx512dq", "avx512vl", "avx512bw", "bmi2");
        try_level!("avx2", "bmi2");
    }
    work()
}
