//! The "FITS-plus" that STILTS and TOPCAT write, whose primary data are a VOTable without rows.
//! Only that VOTable says which frame the positions are in.

use std::collections::HashMap;
use std::io::Read;

use arrow::datatypes::FieldRef;
use memchr::memmem;
use skyweave_error::Result;

use super::header::Header;
use crate::frames::OtherFrame;
use crate::input::InputFile;
use crate::votable;

const MOST_DOCUMENT_BYTES: u64 = 64 << 20;

/// The frame of each column that cannot be taken for ICRS, by the column's name.
pub(super) type Frames = HashMap<String, OtherFrame>;

/// The frames that a file's VOTable declares for the columns of any of its tables. Extensions may
/// have been added or removed since it was written, so their numbers do not say which table is which.
pub(super) fn frames(file: &InputFile) -> Result<Frames> {
    const END: &[u8] = b"</TABLE>";
    let (document, mut frames) = (document(file)?, Frames::new());
    // Each table is read without the earlier ones, but with the frames that are defined between them.
    let (mut kept, mut rest) = (Vec::new(), document.as_slice());
    while memmem::find(rest, b"FIELD").is_some() {
        let declared = votable::Reader::declared_schema(kept.as_slice().chain(rest))
            .map_err(|error| error.within(file))?;
        let frame = |field: &FieldRef| Some((field.name().clone(), OtherFrame::of_field(field)?));
        frames.extend(declared.fields().iter().filter_map(frame));
        let Some(end) = memmem::find(rest, END) else { break };
        kept.extend(&rest[..memmem::find(&rest[..end], b"<TABLE").unwrap_or(0)]);
        rest = &rest[end + END.len()..];
    }
    Ok(frames)
}

/// The file's VOTable, if it has one that names a frame. Otherwise this is empty.
fn document(file: &InputFile) -> Result<Vec<u8>> {
    let failed = |cause| file.unreadable(&cause);
    let mut contents = file.contents()?;
    let primary = Header::read(&mut contents).map_err(failed)?;
    let primary = primary.filter(|primary| primary.text("VOTMETA") == Some("T"));
    let bytes = primary.and_then(|primary| primary.data_bytes()).unwrap_or(0);
    let mut document = Vec::new();
    contents.take(bytes.min(MOST_DOCUMENT_BYTES)).read_to_end(&mut document).map_err(failed)?;
    // Nothing else is taken from the VOTable, so without a frame it need not even be sound.
    Ok(if memmem::find(&document, b"COOSYS").is_some() { document } else { Vec::new() })
}
