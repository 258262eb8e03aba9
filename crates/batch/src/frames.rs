//! Marks the columns that a file declares to be in another frame than ICRS.
//!
//! No frame is ever converted. Such a column is read and stored like any other, but it is refused
//! as a position.

use arrow::datatypes::Field;
use skyweave_error::{Result, invalid};

/// The key of a field's metadata that names its frame, if that cannot be taken for ICRS.
pub const OTHER_FRAME: &str = "other_frame";

/// Refuses a column that is to serve as RA or declination, if it has been marked.
pub fn check_frame(field: &Field) -> Result<()> {
    let Some(frame) = field.metadata().get(OTHER_FRAME) else { return Ok(()) };
    Err(invalid!(
        "column '{}' is declared to be in the frame {frame:.80}, but positions must be ICRS or \
         FK5 J2000; convert them with astropy's SkyCoord, or name other columns as ra and dec",
        field.name()
    ))
}
