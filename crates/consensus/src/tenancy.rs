//! Telling a machine that has been replaced from the member whose name it still has.
//!
//! Addresses cannot settle that, because every member may have been given the old one. So the log
//! records which process on which machine took each place, and a member's label records when its
//! folder last served. A machine is replaced if the log shows that another took its place after that.
//!
//! An old copy of a disk is not mistaken for a replaced machine. Either it is on the machine that the
//! log names, or it has been carried to one where it never served.

use serde::{Deserialize, Serialize};

/// A process and its machine. Unlike an identity, it stays the same for as long as the process runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Occupant {
    pub(crate) process: u64,
    pub(crate) machine: u64,
}

/// Who took a place, and when.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tenancy {
    pub(crate) occupant: Occupant,
    /// The epoch and the index of the slot that gave it the place.
    pub(crate) since: (u32, u64),
}

impl Tenancy {
    /// Whether this has ended the turn of `claimant`, whose folder last served under `held`.
    ///
    /// Clones of one machine look alike. The old one is then known for as long as its process runs.
    pub(crate) fn has_replaced(self, claimant: Occupant, held: Option<Self>) -> bool {
        let Some(held) = held.filter(|held| held.since < self.since) else { return false };
        let has_passed_on = |part: fn(Occupant) -> u64| {
            part(held.occupant) == part(claimant) && part(self.occupant) != part(claimant)
        };
        (has_passed_on(|occupant| occupant.process) || has_passed_on(|occupant| occupant.machine))
            && !planted!(ForgetsReplacements)
    }
}

/// What a replaced machine says that it is waiting for.
pub(crate) fn advice_to_the_replaced(name: &str) -> String {
    format!(
        "a person: another machine has replaced this one as {name}. Stop this process, or start it \
         on an empty folder if this machine is to be {name} again"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tenancy(process: u64, machine: u64, index: u64) -> Tenancy {
        Tenancy { occupant: Occupant { process, machine }, since: (1, index) }
    }

    #[test]
    fn a_machine_is_replaced_only_if_another_took_its_place_after_it_last_served() {
        let held = Some(tenancy(1, 10, 5));
        for (why, recorded, (process, machine), held, is_replaced) in [
            ("it runs on", tenancy(2, 20, 9), (1, 10), held, true),
            ("it has booted again", tenancy(2, 20, 9), (3, 10), held, true),
            ("it runs on beside its clone", tenancy(2, 10, 9), (1, 10), held, true),
            ("it has been emptied", tenancy(2, 20, 9), (3, 10), None, false),
            ("its disk is rolled back", tenancy(2, 10, 9), (3, 10), held, false),
            ("its disk is now the new machine's", tenancy(2, 20, 9), (3, 20), held, false),
            ("an old disk is on a third machine", tenancy(2, 20, 9), (3, 30), held, false),
            ("the record is older than its turn", tenancy(2, 20, 4), (1, 10), held, false),
            ("it has been admitted again", tenancy(1, 10, 9), (1, 10), held, false),
        ] {
            let claimant = Occupant { process, machine };
            assert_eq!(recorded.has_replaced(claimant, held), is_replaced, "{why}");
        }
    }
}
