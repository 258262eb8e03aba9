//! Recognises a HATS catalog or collection, and finds the files that hold each of its rows once.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use skyweave_error::{Result, invalid};
use skyweave_sky::Cell;

use super::coverage::doubtful_cells;
use super::distant::{Distant, Partition, find_all};
use super::properties::{self, Properties};
use super::{
    CATALOG_PROPERTIES, COLLECTION_PROPERTIES, FILING, INDEX, OWN_INDEX_PROPERTY, ROLE_PROPERTIES,
    listed,
};
use crate::input::{InputFile, is_on_web, unreadable};
use crate::source::Source;
use crate::{files, is_named_as_table, parquet};

/// What a HATS catalog says about itself.
#[derive(Debug)]
pub struct HatsCatalog {
    folder: PathBuf,
    properties: Properties,
    /// Otherwise only some of its files were named, and they keep all their columns.
    is_whole: bool,
    /// Whether each file's rows lie in the cell that names it. Those of a margin lie around that.
    is_filed_by_position: bool,
}

impl HatsCatalog {
    /// The catalog that `path` is, or is the `dataset` of, or the main one if it is a collection.
    pub(crate) fn find(path: &Path) -> Result<Option<Self>> {
        // Each look into a bucket is a request, and neither a pattern nor a file is a catalog.
        if is_remote(path)
            && (path.to_string_lossy().contains(['*', '?']) || is_named_as_table(path))
        {
            return Ok(None);
        }
        let Some(collection) = properties::read(&path.join(COLLECTION_PROPERTIES))? else {
            let whole = path.parent().filter(|_| path.ends_with("dataset"));
            return Self::at(path)?
                .map_or_else(|| Self::at(whole.unwrap_or(path)), |at| Ok(Some(at)));
        };
        let main = path.join(collection.get("hats_primary_table_url").map_or("", String::as_str));
        Self::at(&main)?.map(Some).ok_or_else(|| {
            let (path, main) = (path.display(), main.display());
            invalid!("the HATS collection {path} lacks its main catalog, {main}; copy it whole")
        })
    }

    /// The catalog that these `files` are partitions of, which says where their positions are.
    pub(crate) fn around(files: &[InputFile]) -> Result<Option<Self>> {
        let folder_of = |file: &InputFile| {
            let path = match is_remote(&file.path) {
                true => file.path.clone(),
                false => std::path::absolute(&file.path).ok()?,
            };
            let dataset = path.ancestors().find(|folder| is_order(folder))?.parent()?;
            Some(dataset.parent().filter(|_| dataset.ends_with("dataset"))?.to_owned())
        };
        let mut first: Option<Self> = None;
        let folders = BTreeSet::from_iter(files.iter().map(folder_of));
        let (count, mut filed_count) = (folders.len(), 0);
        for folder in folders.into_iter().flatten() {
            let mut found =
                CATALOG_PROPERTIES.iter().map(|name| properties::read(&folder.join(name)));
            let Some(properties) = found.find_map(Result::transpose).transpose()? else { continue };
            let kind = properties.get("dataproduct_type").map(String::as_str);
            filed_count += usize::from(matches!(kind, Some("object" | "source")));
            let next = Self { folder, properties, is_whole: false, is_filed_by_position: false };
            match &first {
                Some(first) if first.roles()[1..] != next.roles()[1..] => {
                    return Err(invalid!(
                        "the HATS catalogs {} and {} have their positions in different columns; \
                         read one at a time",
                        first.folder.display(),
                        next.folder.display()
                    ));
                }
                Some(_) => {}
                None => first = Some(next),
            }
        }
        Ok(first.map(|first| Self { is_filed_by_position: filed_count == count, ..first }))
    }

    fn at(folder: &Path) -> Result<Option<Self>> {
        for name in CATALOG_PROPERTIES {
            let Some(properties) = properties::read(&folder.join(name))? else { continue };
            match properties.get("dataproduct_type").map(String::as_str) {
                None => {}
                Some("object" | "source") => {
                    return Ok(Some(Self {
                        folder: folder.to_owned(),
                        properties,
                        is_whole: true,
                        is_filed_by_position: true,
                    }));
                }
                Some(kind) => {
                    return Err(invalid!(
                        "{} is a HATS table of type '{kind}'; name the catalog that it belongs to",
                        folder.display()
                    ));
                }
            }
        }
        Ok(None)
    }

    /// The columns of id, RA and declination, as far as the properties name them.
    pub fn roles(&self) -> [Option<String>; 3] {
        ROLE_PROPERTIES.map(|key| self.properties.get(key).cloned())
    }

    /// The columns of RA and declination that its partitions go by, if they do.
    pub fn filed_position(&self) -> Option<[String; 2]> {
        let [_, ra, dec] = self.roles();
        Some([ra?, dec?]).filter(|_| self.is_filed_by_position)
    }

    /// Whether `column` says only where HATS has filed a row.
    pub fn is_filing(&self, column: &str) -> bool {
        match column {
            _ if !self.is_whole => false,
            INDEX => self.properties.get(OWN_INDEX_PROPERTY).is_none_or(|is_own| is_own != "true"),
            // Skyweave does not repeat the folders as columns, so any such are the catalog's own.
            _ => FILING.contains(&column) && !self.properties.contains_key("skyweave_version"),
        }
    }

    /// Whether it is a whole catalog on a server, whose partitions are opened only if they are read.
    pub fn is_distant(&self) -> bool {
        self.is_whole && is_remote(&self.folder)
    }

    /// Its rows, and the files that have been found so far, each of which is given to `watch` first.
    pub(crate) fn open(
        self: &Arc<Self>,
        watch: impl Fn(InputFile) -> InputFile,
    ) -> Result<(Arc<dyn Source>, Vec<InputFile>)> {
        let all = self.files()?;
        let none =
            || invalid!("{} has no partitions; name a catalog with rows", self.folder.display());
        let first = watch(all.first().ok_or_else(none)?.find()?);
        let doubtful = doubtful_cells(all.iter().map(Partition::path))?;
        if self.is_distant() && all.len() > 1 && !self.lists_other_cells_than(&all) {
            let alone = parquet::Files::open(vec![first.clone()])?;
            // A column that has no type here may have one in another partition.
            if !alone.schema().flattened_fields().iter().any(|it| it.data_type().is_null()) {
                let source = Distant::new(self.clone(), alone, all, doubtful);
                return Ok((Arc::new(source), vec![first]));
            }
        }
        let files = find_all(&all, &first)?;
        let source = parquet::Files::open(files.clone())?;
        self.check_has_all_rows(&source)?;
        Ok((Arc::new(source), files))
    }

    /// Its partitions. A catalog with no rows has none, and keeps its columns in a file of their own.
    fn files(&self) -> Result<Vec<Partition>> {
        let dataset = self.folder.join("dataset");
        let partitions = match is_on_web(&dataset) {
            true => listed::partitions(&self.folder, &self.properties)
                .map(|all| Vec::from_iter(all.into_iter().map(Partition::Listed))),
            false => Self::partitions(&dataset)
                .map(|all| Vec::from_iter(all.into_iter().map(Box::new).map(Partition::Found))),
        };
        if self.promised_rows() == Some(0)
            && !partitions.as_ref().is_ok_and(|files| !files.is_empty())
            && let Some(columns) = InputFile::at(&dataset.join("_common_metadata"))?
        {
            return Ok(vec![Partition::Found(columns.into())]);
        }
        partitions
    }

    /// Beside the partitions there may be other tables, such as a thumbnail that repeats some rows.
    fn partitions(dataset: &Path) -> Result<Vec<InputFile>> {
        if is_remote(dataset) {
            return files::find(&dataset.join("Norder=*/**/*"));
        }
        let mut partitions = Vec::new();
        for entry in fs::read_dir(dataset).map_err(|cause| unreadable(dataset, &cause))? {
            let entry = entry.map_err(|cause| unreadable(dataset, &cause))?;
            if is_order(&entry.path()) {
                partitions.extend(files::find(&entry.path())?);
            }
        }
        partitions.sort_by(|left, right| left.path.cmp(&right.path));
        Ok(partitions)
    }

    /// Whether a bucket has `found` other partitions than the catalog's own list names, if it has one.
    fn lists_other_cells_than(&self, found: &[Partition]) -> bool {
        let cells = found.iter().filter_map(|it| cell_of_partition(it.path())).collect();
        !is_on_web(&self.folder) && listed::cells(&self.folder).is_ok_and(|listed| listed != cells)
    }

    /// Whether every footer must be read to see that `all` has the promised rows. An optional file repeats them.
    pub(super) fn needs_counting(&self, all: &[Partition]) -> bool {
        let dataset = self.folder.join("dataset");
        let file = InputFile::at(&dataset.join("_metadata")).ok().flatten();
        let rows = file.and_then(|file| parquet::rows_by_file(&file).ok()).unwrap_or_default();
        let rows_of = |it: &Partition| rows.get(it.path().strip_prefix(&dataset).ok()?).copied();
        self.promised_rows().is_some_and(|promised| {
            all.iter().try_fold(0, |sum, it| rows_of(it)?.checked_add(sum)) != Some(promised)
        })
    }

    pub(super) fn promised_rows(&self) -> Option<u64> {
        self.properties.get("hats_nrows")?.parse().ok()
    }

    /// Checks that all its partitions have as many rows between them as the properties say.
    pub(super) fn check_has_all_rows(&self, all: &dyn Source) -> Result<()> {
        match self.promised_rows().zip(all.rows()) {
            Some((promised, found)) if promised != found => Err(invalid!(
                "{} has {found} rows, but its properties say {promised}; \
                 copy it whole, or name one of its Norder folders to take only that",
                self.folder.display()
            )),
            _ => Ok(()),
        }
    }
}

/// The cell that a partition's `path` names, as `Norder=3/Dir=0/Npix=17.parquet` does.
pub(crate) fn cell_of_partition(path: &Path) -> Option<Cell> {
    let number = |key: &str| {
        let value = path.iter().rev().find_map(|name| name.to_str()?.strip_prefix(key))?;
        value.split('.').next()?.parse::<u64>().ok()
    };
    Cell::new(number("Norder=")?.try_into().ok()?, number("Npix=")?).ok()
}

fn is_remote(path: &Path) -> bool {
    path.to_string_lossy().starts_with("s3://") || is_on_web(path)
}

/// Whether `folder` is one that holds a catalog's partitions of one order.
fn is_order(folder: &Path) -> bool {
    folder.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"Norder="))
}

/// Whether these are the `properties` of a margin or an index, whose rows are copies of a catalog's.
pub(crate) fn describes_copies(properties: &InputFile) -> Result<bool> {
    let properties = properties::of_file(properties)?;
    Ok(matches!(properties.get("dataproduct_type").map(String::as_str), Some("margin" | "index")))
}
