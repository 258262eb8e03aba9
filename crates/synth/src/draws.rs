//! Random numbers that are addressed rather than run through, so a row needs no earlier row.

const STEP: u64 = 0x9e37_79b9_7f4a_7c15;

/// What a stream is for. Streams for different purposes are unrelated.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Clusters,
    Rounding,
    Optical,
    Infrared,
    Schedule,
    Detections,
    Fields,
    Exposures,
    Measurements,
}

/// A SplitMix64 stream. It is spelled out here so that no library's release can change the sky.
pub(crate) struct Draws(u64);

impl Draws {
    /// The stream at an address, such as a tile and a row in it.
    pub(crate) fn at(seed: u64, purpose: Purpose, address: [u64; 2]) -> Self {
        let words = [purpose as u64, address[0], address[1], 0];
        Self(words.into_iter().fold(seed, |state, word| Self(state).bits() ^ word))
    }

    /// The bits that would come after so many others.
    pub(crate) fn ahead(&self, steps: u64) -> u64 {
        Self(self.0.wrapping_add(steps.wrapping_mul(STEP))).bits()
    }

    fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(STEP);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }

    /// Uniform in [0, 1).
    pub(crate) fn unit(&mut self) -> f64 {
        (self.bits() >> 11) as f64 / (1u64 << 53) as f64
    }

    pub(crate) fn between(&mut self, low: f64, high: f64) -> f64 {
        low + (high - low) * self.unit()
    }

    /// Uniform in `0..count`, or zero if that is empty.
    pub(crate) fn below(&mut self, count: u64) -> u64 {
        ((u128::from(self.bits()) * u128::from(count)) >> 64) as u64
    }

    /// Exponential with a mean of one. Never above 37, since `unit` has 53 bits.
    pub(crate) fn exponential(&mut self) -> f64 {
        -libm::log(1.0 - self.unit())
    }
}
