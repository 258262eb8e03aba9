//! Judging the `sep_sigma` and the probabilities of a claimed answer.

use std::collections::HashMap;

use rayon::prelude::*;

use crate::astrometry::RELATIVE_TOLERANCE;
use crate::check::Claim;
use crate::neighbours::Neighbours;
use crate::question::Question;
use crate::report::Mistakes;

/// A pair's `sep_sigma`, `p_match` and `p_any`, as far as an answer gives them.
pub type Scores = [Option<f64>; 3];

impl Question<'_> {
    /// The claimed pairs that are true, but whose scores are not. [`Question::check`] judges the rest.
    pub fn check_scores(&self, claims: &[Claim], scores: &[Scores]) -> Mistakes {
        let mut mistakes = Mistakes::default();
        let Some(astrometry) =
            self.astrometry.filter(|it| it.sigma.is_some() || it.prior.is_some())
        else {
            return mistakes;
        };
        let neighbours = Neighbours::new(*self);
        let of_row = |left: usize| {
            let near = neighbours.of_left(left);
            let greatest = near.iter().map(|it| it.offset.log_likelihood).fold(f64::MIN, f64::max);
            let weights =
                Vec::from_iter(near.iter().map(|it| (it.offset.log_likelihood - greatest).exp()));
            // If rounding may leave a candidate out, it may change the probabilities of the others.
            let prior = astrometry.prior.filter(|_| near.iter().all(|it| it.is_sure));
            let sum: f64 = weights.iter().sum();
            let all = prior.map(|(share, densities)| {
                sum + (((1.0 - share) / share * densities[left] / 3600.0 / 3600.0).ln() - greatest)
                    .exp()
            });
            near.into_iter().zip(weights).map(move |(it, weight)| {
                let truth =
                    [Some(it.offset.sigma), all.map(|all| weight / all), all.map(|all| sum / all)];
                ((&self.left[left].id, &self.right_rows()[it.row].id), truth)
            })
        };
        let mut truths = HashMap::<_, Vec<Scores>>::new();
        for (ids, truth) in self.selected_rows().flat_map_iter(of_row).collect::<Vec<_>>() {
            truths.entry(ids).or_default().push(truth);
        }
        for (claim, scores) in claims.iter().zip(scores) {
            let agrees = |truth: &Scores| {
                let mut both =
                    truth.iter().zip(scores).filter_map(|(truth, said)| truth.zip(*said));
                both.all(|(truth, said)| {
                    (truth - said).abs() <= RELATIVE_TOLERANCE * truth.max(1.0)
                })
            };
            let known =
                claim.right_id.as_ref().and_then(|right| truths.get(&(&claim.left_id, right)));
            if known.is_some_and(|truths| !truths.iter().any(agrees)) {
                mistakes.note(|| claim.clone());
            }
        }
        mistakes
    }
}
