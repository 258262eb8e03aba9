//! Reading a member's files at its start, and checking all of them.

use std::collections::BTreeMap;
use std::io;

use super::format::{
    Body, Extent, LABEL, Label, Reader, damage, decode_label, file_name, file_number,
};
use super::{Files, Tail};
use crate::disk::is_damage;
use crate::log::Log;
use crate::record::Slot;

/// What a folder holds.
pub(crate) enum Found {
    Nothing,
    /// The label is given if it could be read.
    Damaged(Option<Label>, io::Error),
    Sound(Label, Box<Log>),
}

/// The valid records at the front of one file.
struct Parsed {
    previous: Option<Extent>,
    /// Each with the offset at which its record ends.
    slots: Vec<(Slot, usize)>,
    ends: Vec<usize>,
    /// Whether the record after them had been synced, and so is damaged rather than torn.
    is_cut_short: bool,
}

/// Reads the folder, and alters nothing. It fails for what is no fault of the disk's.
pub(crate) async fn recover(files: &mut Files) -> io::Result<Found> {
    let mut label = None;
    match read(files, &mut label).await {
        Ok(log) => {
            Ok(label.zip(log).map_or(Found::Nothing, |(of, log)| Found::Sound(of, log.into())))
        }
        Err(cause) if is_damage(&cause) => Ok(Found::Damaged(label, cause)),
        Err(cause) => Err(cause),
    }
}

async fn read(files: &mut Files, found_label: &mut Option<Label>) -> io::Result<Option<Log>> {
    let names = files.disk().list().await?;
    let numbers = Vec::from_iter(names.iter().filter_map(|name| file_number(name)));
    if numbers.is_empty() && !names.iter().any(|name| name == LABEL) {
        return Ok(None);
    }
    let (label, span) = decode_label(&files.disk().read(LABEL, usize::MAX).await?)?;
    *found_label = Some(label.clone());
    let mut parsed = BTreeMap::new();
    for &number in numbers.iter().filter(|number| **number >= span.first) {
        let bytes = &files.disk().read(&file_name(number), usize::MAX).await?;
        parsed.insert(number, parse(Reader { ledger: label.ledger, number, bytes })?);
    }
    // A spare that was never written to can be made again under its number.
    parsed.retain(|_, file| !file.ends.is_empty() || file.is_cut_short);
    let last_used = parsed.last_key_value();
    let next_file = last_used.map_or(span.first, |(number, _)| number + 1);
    // A chain that begins beyond the label's last file was to replace the log, and never did.
    let superseded = span.last.and_then(|last| parsed.get_key_value(&last)).filter(|(last, _)| {
        parsed.range(**last + 1..).any(|(_, file)| file.previous.is_none() && !file.ends.is_empty())
    });
    let mut wanted = match superseded.or(last_used) {
        Some((&number, last)) if last.is_cut_short => return Err(fails(number)),
        last => last.and_then(|(&number, last)| Some(Extent { number, bytes: *last.ends.last()? })),
    };
    if let Some(last) = span.last.filter(|last| wanted.is_none_or(|found| found.number < *last))
        && !planted!(MissesLostFiles)
    {
        return Err(fails(last.max(1)));
    }
    let mut chain = Vec::new();
    while let Some(extent) = wanted.filter(|extent| extent.number >= span.first) {
        let file = parsed.remove(&extent.number).filter(|file| file.ends.contains(&extent.bytes));
        let file = file.ok_or_else(|| fails(extent.number))?;
        wanted = file.previous;
        chain.push((extent, file.slots));
    }

    let (mut log, mut extents) = (Log::on(label.ledger, label.base.clone()), Vec::new());
    for (extent, slots) in chain.into_iter().rev() {
        let mut highest = 0;
        for (slot, _) in slots.into_iter().take_while(|(_, end)| *end <= extent.bytes) {
            highest = highest.max(slot.mark.index);
            if slot.mark.index > log.last().index + 1 {
                return Err(damage(format!("the log lacks the slots before {}", slot.mark.index)));
            } else if slot.mark.index > log.base.mark.index && !log.has(slot.mark) {
                log.put(slot);
            }
        }
        extents.push((extent, highest));
    }
    let mut previous = log.base.mark;
    for slot in log.slots_after(0) {
        if !slot.follows(std::mem::replace(&mut previous, slot.mark)) {
            return Err(damage(format!("slot {} does not follow the one before", slot.mark.index)));
        }
    }
    log.unsaved_from = log.last().index + 1;
    *files.spares.next.lock().await = (next_file, false);
    files.tail = if extents.is_empty() { Tail::Closed } else { Tail::Inherited };
    (files.label, files.chain) = (Some((label, span)), extents.into());
    Ok(Some(log))
}

fn parse(reader: Reader<'_>) -> io::Result<Parsed> {
    let (mut previous, mut slots, mut ends) = (None, Vec::new(), Vec::new());
    for (body, end) in reader.records() {
        match postcard::from_bytes(body).map_err(damage)? {
            Body::Header(extent) => previous = extent,
            Body::Slot(slot) => slots.push((slot, end)),
            Body::Synced => {}
        }
        ends.push(end);
    }
    let is_cut_short = reader.was_synced(ends.last().copied().unwrap_or(0));
    Ok(Parsed { previous, slots, ends, is_cut_short })
}

fn fails(number: u64) -> io::Error {
    damage(format!("{} is missing or fails its checksums", file_name(number)))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::files::Spares;
    use crate::{Disk, MemoryDisk};

    #[tokio::test]
    async fn a_folder_of_5727d02d_is_sound_only_with_its_log() {
        let disk = Arc::new(MemoryDisk::default());
        let examine = async || recover(&mut Files::new(Spares::new(disk.clone(), 4096))).await;
        disk.replace(LABEL, include_bytes!("folder-of-5727d02d/label").into()).await.unwrap();
        assert!(matches!(examine().await, Ok(Found::Damaged(Some(_), _))));
        let log = include_bytes!("folder-of-5727d02d/first-file");
        disk.replace(&file_name(1), log.into()).await.unwrap();
        assert!(matches!(examine().await, Ok(Found::Sound(_, log)) if log.has_history()));
    }
}
