//! Calls that are well formed and make no sense: odd columns, regions, conditions and ranges.

use std::ops::Range;

use arbitrary::{Result, Unstructured};
use arrow::array::RecordBatch;
use futures::stream::{self, StreamExt};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use skyweave_ledger::{Match, Part, Version};
use skyweave_protocol::{Ingest, Rows, Run, Service, Want};
use skyweave_query::{Condition, Find, Join, Keep, Query, Side, Source};
use skyweave_sky::{Angle, EVERY_KEY, Key, Position, Radius, Region};

use crate::columns::{NUMBERS, column};
use crate::site::{self, Site, ingest, stars, visit};
use crate::succeeded;

const CATALOGS: [&str; 4] = ["stars", "stars", "new", "new"];
const COLUMNS: [&str; 10] = ["x", "x", "y", "name", "id", "ra", "dec", "_key", "left_id", "*"];

const TERMS: &str =
    "x y name id ra left_x right.id 0 -1 1e999 9223372036854775807 '' '%_' null pi()";
const FORMS: [&str; 14] = [
    "A < B",
    "A = B",
    "A + B",
    "A * B",
    "A / B",
    "A % B",
    "A & B",
    "(A or not B)",
    "-A is null",
    "A in (B, 1)",
    "A like B",
    "round(A, B)",
    "power(A, B)",
    "starts_with(lower(A), B)",
];

/// Any bytes make a call, so noise is as good a start as any.
pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = vec![vec![0; 400]; 200];
    let mut random = ChaCha8Rng::seed_from_u64(0);
    seeds.iter_mut().for_each(|seed| random.fill_bytes(seed));
    seeds
}

pub(crate) fn feed(input: &[u8]) -> bool {
    let mut bytes = Unstructured::new(input);
    visit(async |site| {
        let mut is_any_served = false;
        for _ in 0..3 {
            is_any_served |= call(&mut bytes, site).await.unwrap();
        }
        is_any_served
    })
}

async fn call(bytes: &mut Unstructured<'_>, site: &Site) -> Result<bool> {
    if bytes.is_empty() {
        return Ok(false);
    }
    if bytes.ratio(1, 3)? {
        let mut ingest = ingest(bytes.choose(&CATALOGS)?, bytes.choose(&["a", "b", "first"])?);
        ingest = Ingest {
            matches: few(bytes, |bytes| {
                Ok(Match::all_pairs(*bytes.choose(&CATALOGS)?, radius(bytes)?))
            })?
            .into(),
            part: few(bytes, |bytes| {
                Ok(Part { index: bytes.int_in_range(0..=1)?, count: bytes.int_in_range(0..=3)? })
            })?
            .pop(),
            ..ingest
        };
        let sent = site.gateway.clone().ingest(ingest, table(bytes)?);
        return Ok(succeeded(async { sent.await?.gather().await }.await));
    }
    let want = *bytes.choose(&[Want::Rows, Want::Rows, Want::Count, Want::Survey])?;
    let run = Run::new(query(bytes)?, want);
    let run = Run { missing: few(bytes, keys)?, ..run };
    Ok(succeeded(site.answer(run, vec![table(bytes)?]).await))
}

/// Most often none.
fn few<T>(
    bytes: &mut Unstructured<'_>,
    one: fn(&mut Unstructured<'_>) -> Result<T>,
) -> Result<Vec<T>> {
    (0..*bytes.choose(&[0, 0, 0, 0, 1, 1, 2, 4])?).map(|_| one(bytes)).collect()
}

/// Batches under a heading that need not be theirs.
pub(crate) fn table(bytes: &mut Unstructured<'_>) -> Result<Rows> {
    let first = batch(bytes)?;
    let mut batches = vec![first.clone(); bytes.int_in_range(0..=2)?];
    if bytes.ratio(1, 6)? {
        batches.push(batch(bytes)?);
    }
    Ok(Rows { batches: stream::iter(batches).map(Ok).boxed(), ..site::rows(first) })
}

/// Stars, with some columns added or replaced.
fn batch(bytes: &mut Unstructured<'_>) -> Result<RecordBatch> {
    let stars = stars(*bytes.choose(&[3, 3, 0, 1, 40])?);
    let names = stars.schema_ref().fields().iter().map(|field| field.name().as_str());
    let mut columns: Vec<_> = names.zip(stars.columns().iter().cloned()).collect();
    for _ in 0..bytes.int_in_range(0..=2)? {
        let name = *bytes.choose(&COLUMNS)?;
        columns.retain(|(other, _)| *other != name);
        columns.push((name, column(bytes, stars.num_rows())?));
    }
    let columns = columns.into_iter().map(|(name, column)| (name, column, true));
    Ok(RecordBatch::try_from_iter_with_nullable(columns).unwrap())
}

fn query(bytes: &mut Unstructured<'_>) -> Result<Query> {
    let nearest = Find::Nearest(bytes.choose(&[1, 2, u16::MAX]).map(|&k| k.try_into().unwrap())?);
    let join = Join {
        right: source(bytes)?,
        radius: radius(bytes)?,
        find: *bytes.choose(&[Find::All, Find::Mutual, nearest])?,
        keep: *bytes.choose(&[Keep::Matched, Keep::Left, Keep::Unmatched])?,
    };
    let condition = |bytes: &mut Unstructured<'_>| {
        let side = *bytes.choose(&[None, Some(Side::Left), Some(Side::Right)])?;
        Ok(Condition { sql: sql(bytes, 3)?, side })
    };
    Ok(Query {
        own_radii: None,
        within: None,
        at_epoch: None,
        uncertainty: Default::default(),
        batch: bytes.ratio(1, 16)?.then(|| "first".into()),
        left: source(bytes)?,
        join: bytes.ratio(2, 3)?.then_some(join),
        region: region(bytes)?,
        columns: few(bytes, |bytes| bytes.choose(&COLUMNS).map(|&name| name.into()))?,
        conditions: few(bytes, condition)?,
        at: bytes.ratio(1, 8)?.then_some(Version(bytes.int_in_range(0..=8)?)),
    })
}

fn source(bytes: &mut Unstructured<'_>) -> Result<Source> {
    let [stars, new] = ["stars", "new"].map(|name| Source::Catalog(name.into()));
    let uploads = [0, 0, 0, 0, usize::MAX].map(Source::Upload);
    bytes.choose(&[&[stars.clone(), stars, new][..], &uploads].concat()).cloned()
}

fn radius(bytes: &mut Unstructured<'_>) -> Result<Radius> {
    Ok(Radius::from_arcsec(*bytes.choose(&[6.0, 0.0, 1e-320, 10.0, 3600.0])?).unwrap())
}

fn keys(bytes: &mut Unstructured<'_>) -> Result<Range<Key>> {
    let ends = [0, 1, 4 << 58, 5 << 58, EVERY_KEY.end, Key::MAX, bytes.arbitrary()?];
    Ok(*bytes.choose(&ends)?..*bytes.choose(&ends)?)
}

/// A region, if its constructor takes the numbers. Those that it refuses are for `parcels` to send.
fn region(bytes: &mut Unstructured<'_>) -> Result<Option<Region>> {
    let pair = |bytes: &mut Unstructured<'_>| {
        Ok([*bytes.choose(&NUMBERS)?, *bytes.choose(&NUMBERS[..7])?])
    };
    let pairs = [pair(bytes)?, pair(bytes)?, pair(bytes)?, pair(bytes)?];
    let corners: Vec<_> = pairs.iter().flat_map(|&[ra, dec]| Position::new(ra, dec)).collect();
    Ok(match (bytes.int_in_range(0..=7)?, corners.first()) {
        (1, Some(&centre)) => Region::cone(centre, Angle::from_degrees(pairs[3][0])).ok(),
        (2, _) => Region::rectangle(pairs[0], pairs[1]).ok(),
        (3, _) => Region::polygon(&corners).ok(),
        (4, _) => Region::moc(few(bytes, keys)?).ok(),
        _ => None,
    })
}

fn sql(bytes: &mut Unstructured<'_>, depth: u8) -> Result<String> {
    if depth == 0 || (depth < 3 && bytes.ratio(2, 3)?) {
        return bytes.choose(&TERMS.split(' ').collect::<Vec<_>>()).map(|&term| term.into());
    }
    let form = if depth == 3 { bytes.choose(&FORMS[..2])? } else { bytes.choose(&FORMS)? };
    Ok(form.replace('A', &sql(bytes, depth - 1)?).replace('B', &sql(bytes, depth - 1)?))
}
