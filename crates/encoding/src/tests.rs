//! What two releases make of each other's bytes.

use std::collections::BTreeMap;
use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Result, from_bytes, golden, to_bytes, to_lasting_bytes};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Old {
    name: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct New {
    name: String,
    #[serde(default)]
    added: Vec<Old>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum OldCall {
    Named { rows: u64 },
    Placed(u8, Old),
    Single(u8),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum NewCall {
    Named {
        rows: u64,
        #[serde(default)]
        added: Option<f64>,
    },
    Placed(u8, New, #[serde(default)] i64),
    Single(u8, #[serde(default)] bool),
    Added,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename = "packed")]
struct Pair {
    node: u32,
    disk: u32,
}

fn read_as<T: DeserializeOwned>(value: &impl Serialize) -> Result<T> {
    from_bytes(&to_bytes(value)?)
}

#[test]
fn an_unknown_field_is_passed_over_and_an_absent_one_gets_its_default() {
    // The lengths of frames take one, two and three bytes.
    for length in [0, 1, 125, 126, 127, 128, 16_381, 16_382, 16_384] {
        let old = Old { name: "x".repeat(length) };
        let new = |added| New { name: old.name.clone(), added };
        let olds = (vec![OldCall::Named { rows: 300 }, OldCall::Placed(1, old.clone())], 7_u8);
        let full = [
            NewCall::Named { rows: 300, added: Some(0.5) },
            NewCall::Placed(1, new(vec![old.clone(); 3]), -4),
        ];
        let plain = [NewCall::Named { rows: 300, added: None }, NewCall::Placed(1, new(vec![]), 0)];
        assert_eq!(read_as(&(full.to_vec(), 7_u8)), Ok(olds.clone()));
        assert_eq!(read_as(&(full.to_vec(), 7_u8)), Ok((full.to_vec(), 7_u8)));
        assert_eq!(read_as(&olds), Ok((plain.to_vec(), 7_u8)));
    }
}

#[test]
fn a_variant_with_one_field_can_gain_a_second() {
    assert_eq!(read_as(&(NewCall::Single(1, true), 7_u8)), Ok((OldCall::Single(1), 7_u8)));
    assert_eq!(read_as(&(OldCall::Single(1), 7_u8)), Ok((NewCall::Single(1, false), 7_u8)));
}

#[test]
fn an_unknown_variant_and_an_absent_field_without_a_default_are_refused() {
    #[derive(Debug, Deserialize)]
    struct Careless(#[expect(dead_code)] String, #[expect(dead_code)] Option<u8>);
    assert!(read_as::<OldCall>(&NewCall::Added).is_err());
    // The field must not take the bytes that follow its frame.
    assert!(read_as::<(Careless, u8)>(&(Old { name: "a".into() }, [0_u8; 9])).is_err());
}

#[test]
fn all_but_a_frame_is_written_as_postcard_writes_it() {
    let pairs = BTreeMap::from([('é', Some(Pair { node: 1, disk: 300 })), ('a', None)]);
    let plain = (pairs, -3_i128, 0.5_f32, true, [1_u8, 200], "text".to_owned(), Ok::<(), u8>(()));
    assert_eq!(to_bytes(&plain), postcard::to_stdvec(&plain));
    assert_eq!(read_as(&plain), Ok(plain));
    assert_eq!(
        to_bytes(&OldCall::Placed(9, Old { name: "a".into() })).unwrap(),
        b"\x01\x04\x09\x02\x01a"
    );
}

#[test]
fn what_could_not_be_read_back_is_not_written() {
    #[derive(Serialize)]
    struct Skipping {
        #[serde(skip_serializing_if = "Option::is_none")]
        first: Option<u8>,
        second: u8,
    }
    #[derive(Serialize)]
    struct Empty(u8, PhantomData<u8>);
    assert!(to_bytes(&Skipping { first: None, second: 1 }).is_err());
    assert!(to_bytes(&Empty(1, PhantomData)).is_err());
}

#[test]
fn bytes_that_are_cut_short_or_promise_too_much_are_refused() {
    let new = New { name: "a".repeat(200), added: vec![Old { name: "b".into() }] };
    let whole = to_bytes(&vec![NewCall::Placed(1, new, 2)]).unwrap();
    assert!((0..whole.len()).all(|cut| from_bytes::<Vec<NewCall>>(&whole[..cut]).is_err()));
    let huge = to_bytes(&(u64::MAX, 1_u8)).unwrap();
    assert!(from_bytes::<Old>(&huge).is_err() && from_bytes::<Vec<Old>>(&huge).is_err());
}

#[test]
fn a_golden_sample_allows_a_new_field_and_nothing_else() {
    #[derive(Serialize, Deserialize)]
    struct Swapped {
        second: u8,
        first: u8,
    }
    #[derive(Serialize, Deserialize)]
    struct Shorter {
        first: u8,
    }
    #[derive(Serialize, Deserialize)]
    struct Longer {
        first: u8,
        second: u8,
        #[serde(default)]
        third: u8,
    }
    #[derive(Serialize, Deserialize)]
    struct Careless {
        first: u8,
        second: u8,
        third: Option<u8>,
    }
    let sample = golden::samples(r#"Two {"first":1,"second":2} 020102"#).next().unwrap();
    assert!(sample.read::<Longer>().is_ok());
    assert!(sample.read::<Swapped>().is_err() && sample.read::<Shorter>().is_err());
    assert!(sample.read::<Careless>().is_err());
    let new = golden::samples(r#"Two {"first":1}"#).next().unwrap();
    assert!(new.read::<Shorter>().is_err_and(|problem| problem.ends_with(" 0101")));
}

#[test]
fn a_variant_without_a_sample_is_named() {
    let text = r#"Call {"Single":[1,true]}"#;
    assert_eq!(golden::variants_without_samples::<NewCall>(text), ["Named", "Placed", "Added"]);
}

#[test]
fn lasting_bytes_change_with_a_value_and_not_with_a_field_that_is_unused() {
    let old =
        |rows, name: &str| (OldCall::Named { rows }, OldCall::Placed(1, Old { name: name.into() }));
    let new = |added| {
        let named = New { name: "a".into(), added: Vec::new() };
        (NewCall::Named { rows: 0, added }, NewCall::Placed(1, named, 0))
    };
    let ours = to_lasting_bytes(&old(0, "a"));
    assert_eq!(to_lasting_bytes(&new(None)), ours);
    assert_ne!(to_lasting_bytes(&new(Some(0.0))), ours);
    for other in [old(1, "a"), old(0, "a\0"), old(0, "")] {
        assert_ne!(to_lasting_bytes(&other), ours);
    }
}
