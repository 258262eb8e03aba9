//! The two sides of a match: which are files and which are catalogs, and the store that they need.

use std::env;
use std::path::{Path, PathBuf, absolute};

use skyweave_batch::Purpose;
use skyweave_client::{
    Icrs, Input, NullValue, Opening, PositionUnit, Radius, Side, Sky, Source, Stated, Table,
    open_table,
};
use skyweave_error::{Result, invalid};
use skyweave_formats::Format;

use super::astrometry::{LeftAstrometryOptions, RightAstrometryOptions};
use super::{ColumnOptions, OutputOptions, StoreOptions};
use crate::input::InputFile;
use crate::signals::TemporaryFolder;
use crate::watch::Watch;

#[derive(clap::Args)]
pub(crate) struct SideOptions {
    /// A file, a folder, a quoted pattern, an s3:// or https:// address, or a catalog of the store
    #[arg(help_heading = None)]
    left: PathBuf,
    /// Likewise. The same as LEFT makes a self-match, which pairs no row with itself
    #[arg(help_heading = None)]
    right: PathBuf,
    #[command(flatten)]
    both: ColumnOptions,
    /// As --id, for LEFT only
    #[arg(long, value_name = "COLUMN")]
    left_id: Option<String>,
    /// As --ra, for LEFT only
    #[arg(long, value_name = "COLUMN")]
    left_ra: Option<String>,
    /// As --dec, for LEFT only
    #[arg(long, value_name = "COLUMN")]
    left_dec: Option<String>,
    /// As --unit, for LEFT only
    #[arg(long, value_name = "UNIT")]
    left_unit: Option<PositionUnit>,
    /// As --frame, for LEFT only
    #[arg(long, value_name = "FRAME")]
    left_frame: Option<Icrs>,
    #[command(flatten)]
    left_astrometry: LeftAstrometryOptions,
    /// As --hdu, for LEFT only
    #[arg(long, value_name = "TABLE")]
    left_hdu: Option<String>,
    /// As --null, for LEFT only
    #[arg(long, value_name = "[COLUMN=]VALUE", allow_hyphen_values = true)]
    left_null: Vec<NullValue>,
    /// As --as-text, for LEFT only
    #[arg(long, value_name = "A,B,...", value_delimiter = ',')]
    left_as_text: Vec<String>,
    /// As --id, for RIGHT only
    #[arg(long, value_name = "COLUMN")]
    right_id: Option<String>,
    /// As --ra, for RIGHT only
    #[arg(long, value_name = "COLUMN")]
    right_ra: Option<String>,
    /// As --dec, for RIGHT only
    #[arg(long, value_name = "COLUMN")]
    right_dec: Option<String>,
    /// As --unit, for RIGHT only
    #[arg(long, value_name = "UNIT")]
    right_unit: Option<PositionUnit>,
    /// As --frame, for RIGHT only
    #[arg(long, value_name = "FRAME")]
    right_frame: Option<Icrs>,
    #[command(flatten)]
    right_astrometry: RightAstrometryOptions,
    /// As --hdu, for RIGHT only
    #[arg(long, value_name = "TABLE")]
    right_hdu: Option<String>,
    /// As --null, for RIGHT only
    #[arg(long, value_name = "[COLUMN=]VALUE", allow_hyphen_values = true)]
    right_null: Vec<NullValue>,
    /// As --as-text, for RIGHT only
    #[arg(long, value_name = "A,B,...", value_delimiter = ',')]
    right_as_text: Vec<String>,
}

/// Both sides, opened.
pub(crate) struct Sides {
    pub(crate) sky: Sky,
    pub(crate) sources: [Source; 2],
    /// What each [`Source::Upload`] refers to.
    pub(crate) files: Vec<InputFile>,
    /// Last, so that the store in it is closed before it goes.
    _folder: Option<TemporaryFolder>,
}

impl SideOptions {
    pub(crate) fn open(
        &self,
        store: &StoreOptions,
        output: &OutputOptions,
        watch: &Watch,
    ) -> Result<Sides> {
        let sky = store_for(&[&self.left, &self.right], store, output)?;
        let (mut files, mut opened) = (Vec::new(), None);
        let mut source = |side| self.source(side, sky.as_ref(), &mut files, &mut opened, watch);
        let sources = [source(Side::Left)?, source(Side::Right)?];
        if files.is_empty() && self.both.is_given() {
            return Err(invalid!(
                "both sides are catalogs, whose id, ra and dec are fixed; \
                 leave out --id, --ra and --dec, and the other options for files"
            ));
        }
        files.iter().for_each(InputFile::announce);
        let (sky, _folder) = or_temporary(sky, output)?;
        Ok(Sides { sky, sources, files, _folder })
    }

    fn own_opening(&self, side: Side) -> Opening {
        let (hdu, nulls, as_text) = match side {
            Side::Left => (&self.left_hdu, &self.left_null, &self.left_as_text),
            Side::Right => (&self.right_hdu, &self.right_null, &self.right_as_text),
        };
        Opening { hdu: hdu.clone(), nulls: nulls.clone(), as_text: as_text.clone(), is_list: false }
    }

    fn own_stated(&self, side: Side) -> Stated {
        match side {
            Side::Left => Stated { unit: self.left_unit, frame: self.left_frame },
            Side::Right => Stated { unit: self.right_unit, frame: self.right_frame },
        }
    }

    /// `opened` keeps the left side's table as it was before any conversion, for a self-match.
    fn source(
        &self,
        side: Side,
        sky: Option<&Sky>,
        files: &mut Vec<InputFile>,
        opened: &mut Option<Table>,
        watch: &Watch,
    ) -> Result<Source> {
        let (path, own) = match side {
            Side::Left => (&self.left, [&self.left_id, &self.left_ra, &self.left_dec]),
            Side::Right => (&self.right, [&self.right_id, &self.right_ra, &self.right_dec]),
        };
        let stated = self.own_stated(side);
        let mut names = self.both.names(own)?;
        let (has_astrometry, added) = match side {
            Side::Left => {
                (self.left_astrometry.is_given(), self.left_astrometry.add_to(&mut names.motion))
            }
            Side::Right => {
                (self.right_astrometry.is_given(), self.right_astrometry.add_to(&mut names.motion))
            }
        };
        added?;
        if let Some(name) = catalog_name(path, sky, watch)? {
            if own.iter().any(|column| column.is_some()) {
                return Err(invalid!(
                    "'{name}' is a catalog, whose id, ra and dec are fixed; \
                     leave out --{side}-id, --{side}-ra and --{side}-dec"
                ));
            }
            if has_astrometry {
                return Err(invalid!(
                    "'{name}' is a catalog, which has its own epochs, motions and errors; leave out those of --{side}"
                ));
            }
            if stated.is_any() {
                return Err(invalid!(
                    "'{name}' is a catalog, whose positions are ICRS degrees; \
                     leave out --{side}-unit and --{side}-frame"
                ));
            }
            if self.own_opening(side) != Opening::default() {
                return Err(invalid!(
                    "'{name}' is a catalog; leave out --{side}-hdu, --{side}-null and --{side}-as-text"
                ));
            }
            return Ok(Source::Catalog(name));
        }
        let [left_opening, opening] =
            [Side::Left, side].map(|side| self.both.reading.with(self.own_opening(side)));
        let twin = files
            .first()
            .filter(|left| is_same_file(&left.path, path) && left_opening.hdu == opening.hdu);
        if twin.is_some() && left_opening != opening {
            return Err(invalid!("both sides are one table; give --null and --as-text for both"));
        }
        let table =
            twin.and(opened.take()).map_or_else(|| open_table(path, opening, watch.call()), Ok)?;
        *opened = Some(table.clone());
        let moves_alike = twin.is_none_or(|twin| twin.input.names.motion == names.motion);
        let [left_unit, unit] =
            [Side::Left, side].map(|side| self.both.stated(self.own_stated(side)).unit);
        let roles = (names, self.both.stated(stated));
        let (input, _) = self.both.input((path, table), roles, true, watch.call())?;
        let file = InputFile::new(path, input, Purpose::Upload(Radius::USUAL_MARGIN))?;
        let (id, position) = file.columns();
        // One file with two sets of positions is two tables.
        match twin.map(InputFile::columns).filter(|&(_, twin)| twin == position) {
            Some(_) if !moves_alike => Err(invalid!(
                "a self-match has one epoch, motion and error; give them without --left or --right"
            )),
            Some(_) if unit.is_some() && unit != left_unit => Err(invalid!(
                "both sides are the same columns of one table, which have one unit; give it with --unit alone"
            )),
            Some((twin_id, _)) if twin_id == id => Ok(Source::Upload(0)),
            Some(_) => Err(invalid!("a self-match has one column of ids; name it with --id")),
            None => {
                files.push(file);
                Ok(Source::Upload(files.len() - 1))
            }
        }
    }
}

/// What a search looks in, opened.
pub(crate) struct Searched {
    pub(crate) sky: Sky,
    pub(crate) source: Source,
    pub(crate) uploads: Vec<Input>,
    _folder: Option<TemporaryFolder>,
}

impl Searched {
    pub(crate) fn open(
        path: &Path,
        (store, output): (&StoreOptions, &OutputOptions),
        watch: &Watch,
    ) -> Result<Self> {
        // A HATS catalog is a folder, so any other word is a stored one, even if it ends as a file does.
        if let Some(name) = path.to_str().filter(|name| !name.contains('/') && !path.is_dir()) {
            let source = Source::Catalog(name.into());
            return Ok(Self { sky: store.open()?, source, uploads: Vec::new(), _folder: None });
        }
        let sky = store_for(&[path], store, output)?;
        let (source, uploads) = match catalog_name(path, sky.as_ref(), watch)? {
            Some(name) => (Source::Catalog(name), Vec::new()),
            None => {
                let table = open_table(path, Opening::default(), watch.call())?;
                (Source::Upload(0), vec![Input::new(table, Default::default())?])
            }
        };
        let (sky, _folder) = or_temporary(sky, output)?;
        Ok(Self { sky, source, uploads, _folder })
    }
}

/// The store that was named, if one of the `paths` may be its catalog or the answer is to be saved.
fn store_for(paths: &[&Path], store: &StoreOptions, output: &OutputOptions) -> Result<Option<Sky>> {
    let may_be_stored = store.is_given() && paths.iter().any(|path| is_bare(path));
    (may_be_stored || output.is_saved()).then(|| store.open()).transpose()
}

/// Files alone get a temporary store near the output.
fn or_temporary(
    sky: Option<Sky>,
    output: &OutputOptions,
) -> Result<(Sky, Option<TemporaryFolder>)> {
    match sky {
        Some(sky) => Ok((sky, None)),
        None => temporary_store(output.file()).map(|(sky, folder)| (sky, Some(folder))),
    }
}

/// A bare word means a catalog, unless the store lacks it and there is a folder of that name.
fn catalog_name(path: &Path, sky: Option<&Sky>, watch: &Watch) -> Result<Option<String>> {
    let Some(sky) = sky.filter(|_| is_bare(path)) else { return Ok(None) };
    let name = path.to_string_lossy().into_owned();
    let is_catalog =
        !path.exists() || sky.catalogs(watch.call())?.iter().any(|catalog| catalog.name == name);
    Ok(is_catalog.then_some(name))
}

fn is_bare(path: &Path) -> bool {
    !path.to_string_lossy().contains('/') && Format::of(path).is_err()
}

/// A pattern or an address has no canonical form, and is compared as an absolute path.
fn is_same_file(one: &Path, other: &Path) -> bool {
    let resolve = |path: &Path| path.canonicalize().or_else(|_| absolute(path));
    matches!((resolve(one), resolve(other)), (Ok(one), Ok(other)) if one == other)
}

/// A large match spills to its store, and the system's temporary folder is often memory.
pub(crate) fn temporary_store(output: Option<&Path>) -> Result<(Sky, TemporaryFolder)> {
    let chosen = env::var_os("TMPDIR").filter(|folder| !folder.is_empty()).map(PathBuf::from);
    let beside = output.and_then(Path::parent).map(|folder| Path::new(".").join(folder));
    let parent = chosen.or(beside).unwrap_or_else(env::temp_dir);
    TemporaryFolder::create(&parent, |folder| Sky::open_temporary(folder, Default::default()))
}
