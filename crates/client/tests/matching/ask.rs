//! A match as a test asks it, and two judges of its answer.
//!
//! The reference has its own geometry, so it must let a hair's breadth go either way. The literal
//! answer uses the engine's separation, and so allows no difference at all.

use std::num::NonZeroU16;

use skyweave_client::{
    Answer, Call, Condition, Find, Join, Keep, Query, Radius, Region, Side, Sky, Source, Version,
};
use skyweave_reference::{self as reference, Method, Question};

use crate::stars::{Star, table};
use crate::store::{Row, claims, read, rows, sorted};

pub(crate) const KEEPS: [Keep; 3] = [Keep::Matched, Keep::Left, Keep::Unmatched];

pub(crate) fn nearest(k: u16) -> Find {
    Find::Nearest(NonZeroU16::new(k).unwrap())
}

/// A match of the catalog `left` with the catalog `right` or with itself.
#[derive(Clone, Debug)]
pub(crate) struct Ask {
    pub(crate) radius_arcsec: f64,
    pub(crate) find: Find,
    pub(crate) keep: Keep,
    pub(crate) is_self: bool,
    pub(crate) is_uploaded: [bool; 2],
    pub(crate) region: Option<Region>,
    /// On each side, only rows with a smaller magnitude take part.
    pub(crate) mag_below: [Option<i64>; 2],
    pub(crate) at: Option<Version>,
}

impl Ask {
    pub(crate) fn new(radius_arcsec: f64, find: Find, keep: Keep) -> Self {
        let (is_self, is_uploaded, mag_below) = (false, [false; 2], [None; 2]);
        Self { radius_arcsec, find, keep, is_self, is_uploaded, region: None, mag_below, at: None }
    }

    pub(crate) fn answer(&self, sky: &Sky, catalogs: [&[Star]; 2], column: &str) -> Answer {
        let mut uploads = Vec::new();
        let mut source = |side: Side| {
            if !self.is_uploaded[side as usize] {
                return Source::Catalog(side.to_string());
            }
            uploads.push(table(catalogs[side as usize]).into());
            Source::Upload(uploads.len() - 1)
        };
        let left = source(Side::Left);
        let right = if self.is_self { left.clone() } else { source(Side::Right) };
        let radius = Radius::from_arcsec(self.radius_arcsec).unwrap();
        let terms = match self.mag_below {
            [Some(left), Some(right)] if left == right => vec![(format!("mag < {left}"), None)],
            [Some(left), Some(right)] => {
                vec![(format!("left_mag < {left} AND right_mag < {right}"), None)]
            }
            [Some(left), None] => vec![(format!("mag < {left}"), Some(Side::Left))],
            [None, Some(right)] => vec![(format!("right_mag < {right}"), None)],
            [None, None] => Vec::new(),
        };
        let query = Query {
            own_radii: None,
            within: None,
            at_epoch: None,
            uncertainty: Default::default(),
            batch: None,
            left,
            join: Some(Join { right, radius, find: self.find, keep: self.keep }),
            region: self.region.clone(),
            columns: vec![column.to_owned()],
            conditions: terms.into_iter().map(|(sql, side)| Condition { sql, side }).collect(),
            at: self.at,
        };
        sky.query(query, uploads, Call::default()).unwrap()
    }

    pub(crate) fn rows(&self, sky: &Sky, catalogs: [&[Star]; 2]) -> Vec<Row> {
        rows(&read(&self.answer(sky, catalogs, "serial")))
    }

    /// The engine's answer, which both judges have accepted.
    pub(crate) fn check(&self, sky: &Sky, catalogs: [&[Star]; 2]) -> Vec<Row> {
        let batches = read(&self.answer(sky, catalogs, "serial"));
        let [left, right] = [0, 1].map(|side| {
            let stars = catalogs[if self.is_self { 0 } else { side }].iter();
            stars.filter(|star| self.passes(side, star)).collect::<Vec<_>>()
        });
        let found = rows(&batches);
        assert_eq!(found, self.literally(&left, &right), "{self:?}");
        // To the reference, the two sides of a self-match are the same rows.
        if !self.is_self || self.mag_below[0] == self.mag_below[1] {
            let selected: Vec<_> = left.iter().map(|star| self.selects(star)).collect();
            let [left, right] = [left, right].map(sources);
            let question = Question {
                left: &left,
                right: (!self.is_self).then_some(&right),
                selected: Some(&selected),
                borderline: None,
                astrometry: None,
                radius_arcsec: self.radius_arcsec,
                find: match self.find {
                    Find::Best => unreachable!(),
                    Find::All => reference::Find::All,
                    Find::Nearest(k) => reference::Find::Nearest(k.get().into()),
                    Find::Mutual => reference::Find::Mutual,
                },
                keep: match self.keep {
                    Keep::Matched => reference::Keep::Matched,
                    Keep::Left | Keep::Both => reference::Keep::Left,
                    Keep::Unmatched | Keep::Exchanged => reference::Keep::Unmatched,
                },
                method: Method::BruteForce,
            };
            let report = question.check(&claims(&batches));
            assert!(report.is_correct(), "{self:?}: {report}");
        }
        found
    }

    fn literally(&self, left: &[&Star], right: &[&Star]) -> Vec<Row> {
        let mut rows = Vec::new();
        for star in left.iter().filter(|star| self.selects(star)) {
            let mut partners = self.neighbours(star, right);
            match self.find {
                Find::All | Find::Best => {}
                Find::Nearest(k) => partners.truncate(k.get().into()),
                Find::Mutual => {
                    partners.truncate(1);
                    partners.retain(|(_, other)| {
                        self.neighbours(other, left)[0].1.serial == star.serial
                    });
                }
            }
            if partners.is_empty() && self.keep != Keep::Matched {
                rows.push((star.serial, None));
            }
            for (arcsec, other) in partners {
                let is_turned = (self.is_self && self.find == Find::All && self.keep != Keep::Left)
                    && (self.passes(0, other) && self.passes(1, star))
                    && (&other.id, other.serial) < (&star.id, star.serial);
                if self.keep != Keep::Unmatched && !is_turned {
                    rows.push((star.serial, Some((other.serial, arcsec))));
                }
            }
        }
        sorted(rows)
    }

    /// The `others` within the radius, nearest first.
    fn neighbours<'a>(&self, star: &Star, others: &[&'a Star]) -> Vec<(f64, &'a Star)> {
        let others = others.iter().filter(|other| !self.is_self || other.serial != star.serial);
        let mut near: Vec<_> = others
            .map(|&other| (star.position.separation(other.position).arcsec(), other))
            .filter(|(arcsec, _)| *arcsec <= self.radius_arcsec)
            .collect();
        near.sort_by_key(|&(arcsec, other)| (arcsec.to_bits(), &other.id, other.serial));
        near
    }

    fn passes(&self, side: usize, star: &Star) -> bool {
        self.mag_below[side].is_none_or(|limit| star.mag().is_some_and(|mag| mag < limit))
    }

    fn selects(&self, Star { position, .. }: &Star) -> bool {
        self.region.as_ref().is_none_or(|region| region.contains(position.key(), *position))
    }
}

pub(crate) fn sources<'a>(stars: impl IntoIterator<Item = &'a Star>) -> Vec<reference::Source> {
    let source = |Star { id, position, .. }: &Star| {
        reference::Source::new(id.clone(), position.ra_deg(), position.dec_deg())
    };
    stars.into_iter().map(source).collect()
}
