//! A key is used once, whether its record is still in the ledger or has been moved to a file.

use skyweave_ledger::{Entry, FileKind, Swap};

use super::Promise;
use crate::history::Step;
use crate::world::World;

pub(crate) fn on_step(world: &World, step @ Step { entry, is_void, before, after, .. }: &Step) {
    let violate = |how: String| world.trace.violate(Promise::Keys, how);
    match (entry, step.batch()) {
        (_, Some((entry, commit))) => {
            let catalogs = world.history.lock().at(before.version());
            let earlier = catalogs.get(&entry.catalog).and_then(|of| of.get(&commit.key));
            if earlier.is_some() && after.version() > before.version() {
                violate(format!("{} was applied twice", commit.key));
            }
            let Some(catalog) = before.catalogs.get(&entry.catalog) else { return };
            let is_late =
                commit.fit.as_ref().is_some_and(|of| of.judged_at < catalog.filed.through());
            let is_filed = earlier.is_some_and(|batch| batch.version <= catalog.filed.through());
            world.trace.count("look-ups overtaken by a filing", is_late.into());
            world.trace.count("keys filed after their look-up", (is_late && is_filed).into());
        }
        (Entry::Replace { swap: Swap::File(filing), .. }, _) if !is_void => {
            let catalogs = world.history.lock().at(after.version());
            for catalog in after.catalogs.iter().filter(|of| of.id() == filing.owner) {
                for (key, batch) in &catalogs[&catalog.name] {
                    let files = catalog.filed.of_kind(FileKind::Records);
                    let files = files.filter(|file| file.range.contains(&batch.version.0)).count();
                    let places = files + usize::from(catalog.unfiled.contains_key(key.as_str()));
                    if places != 1 {
                        violate(format!("the record of {key} is in {places} places"));
                    }
                }
            }
        }
        _ => {}
    }
}
