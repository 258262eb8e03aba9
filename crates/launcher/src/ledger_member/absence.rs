//! Presuming a member lost without a person, for a site that has chosen to.
//!
//! Only a member that is alone in its absence is presumed lost. Members may disagree on who that is.
//! But each then sees all the disks except one, so the oldest of the five never starts, and any
//! quorum of those that do has a write that two disks still hold.

use std::time::{Duration, Instant};

use super::plan::Seen;

pub(super) struct Absence {
    /// Without one, nobody is ever presumed lost.
    limit: Option<Duration>,
    /// The only member that is absent, and since when it has been the only one.
    alone: Option<(String, Instant)>,
}

impl Absence {
    pub(super) fn new(limit: Option<Duration>) -> Self {
        Self { limit, alone: None }
    }

    /// Takes note of what the `members` are doing `now`, and gives the one to presume lost, if any.
    pub(super) fn overdue(&mut self, members: &[(String, Seen)], now: Instant) -> Option<String> {
        let absent: Vec<_> = members.iter().filter(|(_, seen)| *seen == Seen::Absent).collect();
        let before = self.alone.take();
        let [(name, _)] = absent[..] else { return None };
        let since = before.filter(|(known, _)| known == name).map_or(now, |(_, since)| since);
        self.alone = Some((name.clone(), since));
        (now - since >= self.limit?).then(|| name.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Who is presumed lost in each second, given who is absent in it.
    fn presumed(limit_seconds: Option<u64>, absent: &[&str]) -> String {
        let mut absence = Absence::new(limit_seconds.map(Duration::from_secs));
        let began = Instant::now();
        let each = (0..).zip(absent).map(|(second, absent)| {
            let seen = |name| if absent.contains(name) { Seen::Absent } else { Seen::Voter };
            let members: Vec<_> = "abcde".chars().map(|of| (of.into(), seen(of))).collect();
            absence.overdue(&members, began + Duration::from_secs(second)).unwrap_or("-".into())
        });
        each.collect()
    }

    #[test]
    fn only_a_member_that_alone_is_absent_throughout_is_presumed_lost_and_only_if_asked() {
        assert_eq!(presumed(Some(2), &["e", "e", "e", "e", ""]), "--ee-");
        assert_eq!(presumed(Some(2), &["de", "de", "de", "e", "e", "e"]), "-----e");
        assert_eq!(presumed(Some(2), &["e", "e", "", "e", "e", "d", "d"]), "-------");
        assert_eq!(presumed(None, &["e"; 5]), "-----");
    }
}
