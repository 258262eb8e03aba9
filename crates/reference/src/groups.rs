//! Compares claimed groups with the connected components of the true pairs.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;

use rayon::prelude::*;

use crate::astrometry::{Astrometry, Epoch, Star};
use crate::neighbours::Neighbours;
use crate::question::Question;
use crate::report::Mistakes;
use crate::source::{Id, Source};

/// A report names this many rows of a group.
const ROWS_SHOWN: usize = 4;

/// The ways to leave out a group's borderline pairs double with each, so the search has these bounds.
const MOST_PAIRS_IN_DOUBT: usize = 16;
const MOST_ROWS_TRIED: usize = 1 << 21;

/// Which rows of some catalogs are linked by chains of pairs.
#[derive(Clone, Copy, Debug)]
pub struct Grouping<'a> {
    /// The rows of all the catalogs.
    pub rows: &'a [Source],
    /// The catalog of each row.
    pub catalogs: &'a [&'a str],
    /// The greatest separation of a pair, inclusive.
    pub radius_arcsec: f64,
    /// The Julian year to which the rows move, if any, and a star for each row.
    pub motion: Option<(f64, &'a [Star])>,
}

/// A row of somebody else's groups.
#[derive(Clone, Debug)]
pub struct Membership {
    /// The row's catalog.
    pub catalog: String,
    /// The row's id.
    pub id: Id,
    /// Any number that just the rows of its group have.
    pub group_id: Id,
    /// How many rows its group has, if that is claimed.
    pub group_size: Option<f64>,
}

/// What was wrong with claimed groups, if anything.
#[derive(Debug, Default)]
pub struct GroupReport {
    /// How many rows were claimed.
    pub rows: usize,
    /// How many groups they were in.
    pub groups: usize,
    /// How many pairs rounding could put in or leave out. Their rows may be linked or not.
    pub borderline: usize,
    /// Whether the mistakes may all be the reference's own, for it could not try every choice of
    /// those pairs. That takes rows that share an id.
    pub is_undecided: bool,
    /// True groups that were not claimed.
    pub missing: Mistakes<String>,
    /// Claimed groups that are not true.
    pub extra: Mistakes<String>,
    /// Claimed groups in which a row has the wrong `group_size`.
    pub wrong_sizes: Mistakes<String>,
}

/// A catalog and an id, which is all that an answer tells of a row. Several rows may have the same.
type Name<'a> = (&'a str, &'a Id);

/// Each row's partners, and whether each is surely in its group.
type Links = Vec<Vec<(usize, bool)>>;

/// How many groups there are of each list of names.
type Counts<'a> = HashMap<Vec<Name<'a>>, usize>;

fn are_among<'a>(claimed: &Counts<'a>, wanted: &Counts<'a>) -> bool {
    wanted.iter().all(|(names, count)| claimed.get(names) >= Some(count))
}

/// Takes the `wanted` groups from those that are `claimed`, if they are all there.
fn take<'a>(claimed: &mut Counts<'a>, wanted: Counts<'a>) -> bool {
    let are_claimed = are_among(claimed, &wanted);
    for (names, count) in wanted.into_iter().filter(|_| are_claimed) {
        claimed.entry(names).and_modify(|left| *left -= count);
    }
    are_claimed
}

impl Membership {
    fn name(&self) -> Name<'_> {
        (&self.catalog, &self.id)
    }
}

impl<'a> Grouping<'a> {
    /// Judges claimed groups, whose rows may come in any order.
    pub fn check(&self, claims: &'a [Membership]) -> GroupReport {
        let (links, borderline) = self.links(claims);
        let mut unclaimed = BTreeMap::<_, usize>::new();
        let (groups, is_open) = self.groups_most_like(claims, &links);
        // No choice of pairs changes which rows there are.
        let is_undecided = is_open
            && sorted(claims.iter().map(Membership::name))
                == sorted((0..self.rows.len()).map(|row| self.name(row)));
        for rows in groups {
            *unclaimed.entry(sorted(rows.iter().map(|&row| self.name(row)))).or_default() += 1;
        }
        let mut report =
            GroupReport { rows: claims.len(), borderline, is_undecided, ..GroupReport::default() };
        let mut claims = Vec::from_iter(claims);
        claims.par_sort_unstable_by_key(|&claim| &claim.group_id);
        for group in claims.chunk_by(|one, other| one.group_id == other.group_id) {
            report.groups += 1;
            let names = sorted(group.iter().map(|claim| claim.name()));
            match unclaimed.get_mut(&names) {
                Some(count @ 1..) => *count -= 1,
                _ => report.extra.note(|| described(&names)),
            }
            if group.iter().filter_map(|it| it.group_size).any(|size| size != group.len() as f64) {
                report.wrong_sizes.note(|| described(&names));
            }
        }
        for (names, count) in unclaimed {
            (0..count).for_each(|_| report.missing.note(|| described(&names)));
        }
        report
    }

    fn name(&self, row: usize) -> Name<'a> {
        (self.catalogs[row], &self.rows[row].id)
    }

    /// The components of the `links`. A claimed group may have had only the names of a borderline
    /// pair, and not its rows. So a component that is not claimed is split at such pairs, if its parts are.
    ///
    /// It also says whether a choice of pairs that was not tried might give just the claimed groups.
    fn groups_most_like(&self, claims: &'a [Membership], links: &Links) -> (Vec<Vec<usize>>, bool) {
        let is_sure = |rows: &Vec<usize>| rows.iter().flat_map(|&row| &links[row]).all(|it| it.1);
        let (mut groups, doubtful): (Vec<_>, Vec<_>) = components(links).partition(is_sure);
        if doubtful.is_empty() {
            return (groups, false);
        }
        let (mut members, mut claimed) = (HashMap::<_, Vec<_>>::new(), Counts::new());
        for claim in claims {
            members.entry(&claim.group_id).or_default().push(claim.name());
        }
        for names in members.into_values() {
            *claimed.entry(sorted(names.into_iter())).or_default() += 1;
        }
        let names_of = |parts: &[Vec<usize>]| {
            let mut counts = Counts::new();
            for rows in parts {
                *counts.entry(sorted(rows.iter().map(|&row| self.name(row)))).or_default() += 1;
            }
            counts
        };
        let sure = groups.chunks(1).filter(|group| !take(&mut claimed, names_of(group)));
        let (mut is_wrong, mut is_open, for_all) = (sure.count() > 0, false, claimed.clone());
        for rows in doubtful {
            let ((mut ways, are_all), mut fits_alone) = (ways_to_split(&rows, links), false);
            let parts = ways.find(|parts| {
                let wanted = names_of(parts);
                fits_alone |= are_among(&for_all, &wanted);
                take(&mut claimed, wanted)
            });
            drop(ways);
            is_open |= parts.is_none();
            is_wrong |= are_all && !fits_alone;
            groups.extend(parts.unwrap_or_else(|| vec![rows]));
        }
        (groups, is_open && !is_wrong)
    }

    /// Each row's partners, and the number of borderline pairs. Those count if a claimed group has both ends.
    fn links(&self, claims: &'a [Membership]) -> (Links, usize) {
        let astrometry = self.motion.map(|(year, stars)| Astrometry {
            stars: [stars; 2],
            epoch: Some(Epoch::Year(year)),
            sigma: None,
            prior: None,
        });
        let question = Question { astrometry, ..Question::within(self.rows, self.radius_arcsec) };
        let neighbours = Neighbours::new(question);
        let later_than = |row: usize| {
            let later = neighbours.of_left(row).into_iter().filter(move |other| other.row > row);
            later.map(move |other| ([row, other.row], other.is_sure))
        };
        let pairs: Vec<_> =
            (0..self.rows.len()).into_par_iter().flat_map_iter(later_than).collect();

        let doubtful = pairs.iter().filter(|(_, is_sure)| !is_sure);
        let ends = doubtful.clone().flat_map(|(ends, _)| ends);
        let mut groups_of: HashMap<_, _> =
            ends.map(|&row| (self.name(row), BTreeSet::new())).collect();
        for claim in claims {
            if let Some(groups) = groups_of.get_mut(&claim.name()) {
                groups.insert(&claim.group_id);
            }
        }
        let mut links = vec![Vec::new(); self.rows.len()];
        for &([one, other], is_sure) in &pairs {
            if is_sure || !groups_of[&self.name(one)].is_disjoint(&groups_of[&self.name(other)]) {
                // If each name is in only one claimed group, the pair is in that or the claims are wrong.
                let is_sure = is_sure
                    || [one, other].iter().all(|&row| groups_of[&self.name(row)].len() == 1);
                links[one].push((other, is_sure));
                links[other].push((one, is_sure));
            }
        }
        (links, doubtful.count())
    }
}

/// The parts of a component without each choice of its borderline pairs. The first leaves it whole.
/// It also says whether those are all the choices.
fn ways_to_split(rows: &[usize], links: &Links) -> (impl Iterator<Item = Vec<Vec<usize>>>, bool) {
    let places: HashMap<usize, usize> = rows.iter().copied().zip(0..).collect();
    let pairs = rows.iter().flat_map(|&row| links[row].iter().map(move |&link| (row, link)));
    let doubtful = pairs.filter(|&(row, (other, is_sure))| !is_sure && row < other);
    let mut doubtful = doubtful.map(|(row, (other, _))| (row, other));
    let bits: HashMap<_, u32> = doubtful.by_ref().take(MOST_PAIRS_IN_DOUBT).zip(0..).collect();
    let (choices, most) = (1_usize << bits.len(), (MOST_ROWS_TRIED / rows.len()).max(2));
    let are_all = doubtful.next().is_none() && choices <= most;
    let ways = (0..choices.min(most)).map(move |left_out| {
        let kept = |&row: &usize| {
            let is_kept = |other: usize| {
                bits.get(&(row.min(other), row.max(other)))
                    .is_none_or(|bit| left_out >> bit & 1 == 0)
            };
            let kept = links[row].iter().filter(|&&(other, _)| is_kept(other));
            kept.map(|&(other, is_sure)| (places[&other], is_sure)).collect()
        };
        let kept: Links = rows.iter().map(kept).collect();
        components(&kept).map(|part| part.into_iter().map(|place| rows[place]).collect()).collect()
    });
    (ways, are_all)
}

/// The rows of each connected component, by a search in breadth.
fn components(links: &Links) -> impl Iterator<Item = Vec<usize>> {
    let mut is_new = vec![true; links.len()];
    (0..links.len()).filter_map(move |first| {
        let mut visit = |row: usize| std::mem::take(&mut is_new[row]);
        let (mut rows, mut next) = (visit(first).then(|| vec![first])?, 0);
        while let Some(&row) = rows.get(next) {
            rows.extend(links[row].iter().map(|&(other, _)| other).filter(|&other| visit(other)));
            next += 1;
        }
        Some(rows)
    })
}

fn sorted<'a>(names: impl Iterator<Item = Name<'a>>) -> Vec<Name<'a>> {
    let mut names = Vec::from_iter(names);
    names.sort_unstable();
    names
}

fn described(names: &[Name<'_>]) -> String {
    let shown = names.iter().take(ROWS_SHOWN).map(|(catalog, id)| format!("{catalog} {id}"));
    let more = if names.len() > ROWS_SHOWN { ", ..." } else { "" };
    format!("a group of {}: {}{more}", names.len(), Vec::from_iter(shown).join(", "))
}

impl GroupReport {
    /// Whether there were no mistakes.
    pub fn is_correct(&self) -> bool {
        self.kinds().iter().all(|(_, mistakes)| mistakes.count == 0)
    }

    fn kinds(&self) -> [(&str, &Mistakes<String>); 3] {
        [
            ("missing", &self.missing),
            ("extra", &self.extra),
            ("with a wrong group_size", &self.wrong_sizes),
        ]
    }
}

impl fmt::Display for GroupReport {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rows, groups, borderline, .. } = self;
        let verdict = if self.is_correct() { "correct" } else { "wrong" };
        write!(out, "{verdict}: {rows} rows checked in {groups} groups, {borderline} borderline")?;
        self.kinds().iter().try_for_each(|(kind, mistakes)| mistakes.list(kind, out))
    }
}
