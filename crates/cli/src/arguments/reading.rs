//! The choices that a file leaves open: which of its tables, and what its values mean.

use skyweave_client::{NullValue, Opening};

#[derive(clap::Args)]
pub(crate) struct ReadingOptions {
    /// The table to read in a FITS file or a VOTable: its name, or its number from 1
    #[arg(long, value_name = "TABLE")]
    hdu: Option<String>,
    /// A value that means a missing one, such as -999, or mag=99 for one column; may be repeated
    #[arg(long, value_name = "[COLUMN=]VALUE", allow_hyphen_values = true)]
    null: Vec<NullValue>,
    /// Read these columns of a text table as text, although they look like numbers
    #[arg(long, value_name = "A,B,...", value_delimiter = ',')]
    as_text: Vec<String>,
}

impl ReadingOptions {
    /// These choices, with those that are one side's `own`.
    pub(crate) fn with(&self, own: Opening) -> Opening {
        Opening {
            hdu: own.hdu.or_else(|| self.hdu.clone()),
            nulls: [own.nulls, self.null.clone()].concat(),
            as_text: [own.as_text, self.as_text.clone()].concat(),
            ..own
        }
    }
}
