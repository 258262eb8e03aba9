//! The true answer to a question, as a digest, and whether a claim agrees with it.

use skyweave_reference::TOLERANCE_ARCSEC;

use crate::digest::{Claim, Digest};

/// Every subset of the borderline pairs is tried. Even a billion pairs have only a few.
const MOST_BORDERLINE: usize = 20;

#[derive(Clone, Default)]
pub(crate) struct Truth {
    pub(crate) certain: Digest,
    /// The pairs so near the radius that rounding may put each in or leave it out.
    pub(crate) borderline: Vec<Digest>,
}

impl Truth {
    pub(crate) fn add_pair(&mut self, pair: Digest, beyond_radius_arcsec: f64) {
        if beyond_radius_arcsec < -TOLERANCE_ARCSEC {
            self.certain += pair;
        } else if beyond_radius_arcsec <= TOLERANCE_ARCSEC {
            self.borderline.push(pair);
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.certain += other.certain;
        self.borderline.extend(&other.borderline);
    }

    /// What is wrong with a claim, if anything.
    pub(crate) fn fault(&self, claim: &Claim) -> Option<String> {
        let (Claim::Count(rows) | Claim::Rows(Digest { rows, .. })) = *claim;
        let fewest = self.certain.rows;
        if !(fewest..=fewest + self.borderline.len() as u64).contains(&rows) {
            return Some(format!("{rows} rows, but the reference has {fewest}"));
        }
        let Claim::Rows(claimed) = claim else { return None };
        let mut allowed = vec![self.certain];
        for &pair in self.borderline.iter().take(MOST_BORDERLINE) {
            let without = allowed.len();
            allowed.extend_from_within(..);
            allowed[without..].iter_mut().for_each(|digest| *digest += pair);
        }
        let is_right = allowed.iter().any(|digest| digest.agrees_with(claimed));
        (!is_right)
            .then(|| format!("{rows} rows, but not with the reference's ids and separations"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_pair_on_the_radius_may_go_either_way() {
        let pairs = [(1, 0.5), (2, 1.0 - 1e-10), (3, 1.0 + 1e-10), (4, 1.0 + 1e-8)];
        let mut truth = Truth::default();
        pairs.iter().for_each(|&(id, sep)| truth.add_pair(Digest::of_pair(0, id, sep), sep - 1.0));
        let accepts = |chosen: &[usize]| {
            let mut digest = Digest::default();
            chosen.iter().for_each(|&at| digest += Digest::of_pair(0, pairs[at].0, pairs[at].1));
            truth.fault(&Claim::Rows(digest)).is_none()
        };
        assert!(accepts(&[0]) && accepts(&[1, 0]) && accepts(&[0, 2]) && accepts(&[0, 1, 2]));
        assert!(!accepts(&[1]) && !accepts(&[0, 3]) && !accepts(&[0, 0]) && !accepts(&[0, 1, 1]));
    }
}
