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

/// The file's VOTable, if it has one that names a frame. Otherwise this is empty.
pub(super) fn document(file: &InputFile) -> Result<Vec<u8>> {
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

/// The frames that a file's `document` declares for the table in an `extension`, counting from 1.
pub(super) fn frames(file: &InputFile, document: &[u8], extension: usize) -> Result<Frames> {
    const END: &[u8] = b"</TABLE>";
    // The earlier tables are left out, and the frames that are defined between them are kept.
    let (mut kept, mut rest) = (Vec::new(), document);
    for _ in 1..extension {
        let Some(end) = memmem::find(rest, END) else { break };
        kept.extend(&rest[..memmem::find(&rest[..end], b"<TABLE").unwrap_or(0)]);
        rest = &rest[end + END.len()..];
    }
    if memmem::find(rest, b"FIELD").is_none() {
        return Ok(Frames::new());
    }
    let declared = votable::Reader::declared_schema(kept.as_slice().chain(rest))
        .map_err(|error| error.within(file))?;
    let frame = |field: &FieldRef| Some((field.name().clone(), OtherFrame::of_field(field)?));
    Ok(declared.fields().iter().filter_map(frame).collect())
}
