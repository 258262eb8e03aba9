//! Tells what kind of table a file holds, by its first bytes and then by its name.

use std::path::Path;
use std::sync::Arc;

use memchr::memmem;
use skyweave_error::{Result, invalid};

use crate::format::{Format, extension};
use crate::input::InputFile;
use crate::sequential::Sequential;
use crate::source::Source;
use crate::{avro, csv, ecsv, fits, fixed, parquet, votable};

/// The endings of tables that are read but never written, or that say nothing of the format.
const OTHER_ENDINGS: &str = "asc ascii avro cat dat ipac ldac mrt psv tab tbl txt";

/// Whether `path` has one of the endings that tables have.
pub fn is_named_as_table(path: &Path) -> bool {
    Format::of(path).is_ok() || OTHER_ENDINGS.split(' ').any(|ending| ending == extension(path))
}

/// Opens `files`, of which there is at least one, with the reader that the first needs.
pub(crate) fn open(files: Vec<InputFile>) -> Result<Arc<dyn Source>> {
    let (first, named) = (&files[0], Format::of(&files[0].path).ok());
    let head = first.head(1 << 12)?;
    let is_markup = head.trim_ascii_start().starts_with(b"<") || head.starts_with(b"\xef\xbb\xbf<");
    let format = if head.starts_with(b"PAR1\x15") && !first.is_gzipped()? {
        Some(Format::Parquet)
    } else if head.starts_with(b"SIMPLE  =") {
        Some(Format::Fits)
    } else if is_markup && memmem::find(&head, b"VOTABLE").is_some() {
        Some(Format::VoTable)
    } else {
        named
    };
    Ok(match format {
        Some(Format::Fits) => Arc::new(Sequential::<fits::Part>::open(files)?),
        Some(Format::VoTable) => Arc::new(Sequential::<votable::Part>::open(files)?),
        _ if first.opening.hdu.is_some() => {
            return Err(invalid!("{first} is neither FITS nor a VOTable; leave out hdu"));
        }
        Some(Format::Parquet) => Arc::new(parquet::Files::open(files)?),
        _ if head.starts_with(b"Obj\x01") || extension(&first.path) == "avro" => {
            Arc::new(Sequential::<avro::Part>::open(files)?)
        }
        None if head.contains(&0) || is_markup => {
            return Err(invalid!(
                "cannot tell the format of {first}; unpack it if it is an archive, \
                 or save it as Parquet, FITS, VOTable or a table of UTF-8 text"
            ));
        }
        _ if fixed::is_fixed(first)? => Arc::new(Sequential::<fixed::Part>::open(files)?),
        // The Gaia archive gives its ECSV files the names of CSV.
        None | Some(Format::Csv) if csv::Sheet::open(first.clone())?.layout.declared.is_none() => {
            Arc::new(csv::Files::open(files)?)
        }
        _ => Arc::new(Sequential::<ecsv::Part>::open(files)?),
    })
}
