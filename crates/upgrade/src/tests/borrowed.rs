//! What the frozen copy borrows from `sky` and `store` must never change.
//!
//! If a test here fails, first copy the type or the function, as it was, into the frozen code.

use std::fmt::Debug;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use skyweave_sky::{Cell, Extremes, Prior, Quantity, Radius, Tiling};
use skyweave_store::{ClusterId, DiskId, Epoch, SegmentId};
use xxhash_rust::xxh3::xxh3_64;

/// The value that back-ups spell as `json`, which logs must spell as `hex`.
fn pinned<T: Serialize + DeserializeOwned + Debug>(json: &str, hex: &str) -> T {
    let value: T = serde_json::from_str(json).unwrap();
    assert_eq!(serde_json::to_string(&value).unwrap(), json);
    let bytes = postcard::to_stdvec(&value).unwrap();
    assert_eq!(String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}"))), hex);
    postcard::from_bytes(&bytes).unwrap()
}

fn hash(value: &impl Serialize) -> u64 {
    xxh3_64(&postcard::to_stdvec(value).unwrap())
}

#[test]
fn ids_and_times_are_written_as_they_were() {
    let (id, hex) =
        ("\"00010203-0405-0607-0809-0a0b0c0d0e0f\"", "10000102030405060708090a0b0c0d0e0f");
    pinned::<ClusterId>(id, hex);
    pinned::<DiskId>(id, hex);
    pinned::<SegmentId>(&format!(r#"{{"staging":{id},"number":300}}"#), &format!("{hex}ac02"));
    pinned::<Epoch>("300", "ac02");
}

#[test]
fn cells_radii_and_priors_are_written_as_they_were() {
    assert_eq!(Ok(pinned("[1099511627776,9]", "80808080802009")), Cell::new(9, 1));
    assert_eq!(Ok(pinned("1.5", "000000000000f83f")), Radius::from_arcsec(1.5));
    pinned::<Tiling>(r#"{"split":[[0,0]]}"#, "010000");
    pinned::<Prior>(
        r#"{"completeness":0.5,"density":2.0,"order":7}"#,
        "000000000000e03f01000000000000004007",
    );
    pinned::<Vec<Quantity>>(
        r#"["Epoch","PmEast","PmNorth","Error","ErrorEast","ErrorNorth","Correlation","Major","Minor","Direction","PmErrorEast","PmErrorNorth"]"#,
        "0c000102030405060708090a0b",
    );
}

#[test]
fn extremes_are_written_and_added_up_as_they_were() {
    let extent = |speed: u32| {
        format!(r#"{{"mas_per_year":{speed}.0,"error_arcsec":0.5,"error_mas_per_year":2.0}}"#)
    };
    let mut all = None;
    for step in 1..=40_u32 {
        let keys = Vec::from_iter((0..600).map(|key| u64::from(key * 41 + step) << 30));
        let (usual, fast, rank) = (extent(step), extent(100 * step), step % 7);
        let outliers = format!(r#"{{"{rank}":{{"extent":{fast},"keys":{keys:?}}}}}"#);
        let json =
            format!(r#"{{"years":[2000.0,20{step:02}.5],"usual":{usual},"ranks":{outliers}}}"#);
        Extremes::add_to(&mut all, Some(&Arc::new(serde_json::from_str(&json).unwrap())));
    }
    assert_eq!(hash(&all), 5_016_214_876_072_207_791);
}

#[test]
fn cells_have_the_same_neighbours_and_a_tiling_is_refined_as_it_was() {
    let cells = || (0..768).map(|index| Cell::new(3, index).unwrap());
    let around = |cell: Cell| std::collections::BTreeSet::from_iter(cell.with_neighbours());
    assert_eq!(hash(&Vec::from_iter(cells().map(around))), 7_467_656_342_866_742_491);
    let mut tiling = Tiling::default();
    tiling.refine_to(Cell::new(3, 100).unwrap());
    let each = (0..4).flat_map(|order| (0..12 << (2 * order)).map(move |index| (order, index)));
    let split = each.filter(|&(order, index)| tiling.is_split(Cell::new(order, index).unwrap()));
    assert_eq!(Vec::from_iter(split), [(0, 1), (1, 6), (2, 25)]);
}
