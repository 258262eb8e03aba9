//! Dividing the sky among gateways, each of which is told to leave out all but its own stripe.

use std::ops::Range;

use skyweave_sky::{EVERY_KEY, Key};

/// Four small gateways fill a client's link, and each stripe takes one of its user's places.
const MOST_STRIPES: usize = 4;

/// What each stripe's run must leave out: the other stripes, and whatever is `missing` from all.
pub(crate) fn left_out(
    cuts: &[Key],
    gateways: usize,
    missing: &[Range<Key>],
) -> Vec<Vec<Range<Key>>> {
    left_out_of_each(cuts, gateways.min(MOST_STRIPES), missing)
}

/// The same, for up to `count` stripes.
pub(crate) fn left_out_of_each(
    cuts: &[Key],
    count: usize,
    missing: &[Range<Key>],
) -> Vec<Vec<Range<Key>>> {
    let edges = [&[EVERY_KEY.start], cuts, &[EVERY_KEY.end]].concat();
    let edge = |number: usize| edges[number * (cuts.len() + 1) / count];
    let stripes = (0..count).map(|number| edge(number)..edge(number + 1));
    let around = |Range { start, end }| {
        let within = missing.iter().map(|keys| keys.start.max(start)..keys.end.min(end));
        let all = std::iter::once(EVERY_KEY.start..start).chain(within);
        all.chain(std::iter::once(end..EVERY_KEY.end)).filter(|keys| !keys.is_empty()).collect()
    };
    stripes.filter(|keys| !keys.is_empty()).map(around).collect()
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_key_that_is_not_missing_is_in_exactly_one_stripe(
            mut cuts in vec(0..40 as Key, 0..12),
            mut ends in vec(0..40 as Key, 0..8),
            gateways in 1..7_usize,
        ) {
            cuts.sort_unstable();
            ends.sort_unstable();
            let missing: Vec<_> = ends.chunks_exact(2).map(|ends| ends[0]..ends[1]).collect();
            let stripes = left_out(&cuts, gateways, &missing);
            for key in (0..41).chain([EVERY_KEY.end - 1]) {
                let lacks = |ranges: &[Range<Key>]| ranges.iter().any(|keys| keys.contains(&key));
                let owners = stripes.iter().filter(|left_out| !lacks(left_out)).count();
                prop_assert_eq!(owners, usize::from(!lacks(&missing)));
            }
            for left_out in stripes {
                prop_assert!(left_out.iter().flat_map(|keys| [keys.start, keys.end]).is_sorted());
            }
        }
    }
}
