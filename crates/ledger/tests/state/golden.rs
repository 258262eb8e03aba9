//! A log that an earlier build wrote must give the same verdicts and the same state.
//!
//! If this fails, two releases could not follow one ledger. See "Adding a field or a rule" in CONTRIBUTING.md.

use skyweave_encoding::golden::{samples, variants_without_samples};
use skyweave_encoding::{from_bytes, to_bytes};
use skyweave_ledger::{Change, Decision, Entry, Position, State, Swap};

fn golden() -> String {
    std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/state/golden.txt")).unwrap()
}

#[test]
fn golden_entries_mean_what_they_did_and_keep_their_verdicts() {
    let (mut state, mut problems) = (State::default(), Vec::new());
    for sample in samples(&golden()) {
        let position = Position(state.position.0 + 1);
        if sample.kind == "checkpoint" {
            let replayed = to_bytes(&state).unwrap();
            let read = |bytes: Vec<u8>| Ok(to_bytes(&from_bytes::<State>(&bytes)?)?);
            match sample.bytes(|| Ok(replayed.clone())).and_then(read) {
                Ok(read) if read == replayed => {}
                Ok(_) => problems.push("a checkpoint is not the state that its log gives".into()),
                Err(problem) => problems.push(format!("a checkpoint: {problem}")),
            }
            continue;
        }
        match sample.read::<Entry>().map(|entry| state.apply(position, entry)) {
            Ok(Ok(version)) if sample.kind == version.to_string() => {}
            Ok(Err(_)) if sample.kind == "void" => {}
            Ok(verdict) => problems.push(format!("entry {position} now gets {verdict:?}")),
            Err(problem) => problems.push(problem),
        }
    }
    assert!(problems.is_empty(), "{}", problems.join("\n"));
}

#[test]
fn every_kind_of_entry_has_a_golden_sample() {
    let lacking = [
        variants_without_samples::<Entry>(&golden()),
        variants_without_samples::<Change>(&golden()),
        variants_without_samples::<Decision>(&golden()),
        variants_without_samples::<Swap>(&golden()),
    ];
    assert_eq!(lacking.concat(), [""; 0]);
}
