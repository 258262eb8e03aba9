//! The partitions of a catalog on a server, which are opened only once it is known which are needed.
//!
//! A survey has thousands, and each costs several requests. So the first stands for the columns of all.
//! The whole catalog is checked only if a question touches sky that is [in doubt](super::coverage).

use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use parking_lot::Mutex;
use skyweave_error::{Result, invalid};
use skyweave_sky::Cell;

use super::HatsCatalog;
use super::dataset::partition;
use crate::batch::Batches;
use crate::columns::FileColumns;
use crate::input::InputFile;
use crate::parallel::side_by_side;
use crate::parquet;
use crate::source::{Selection, Source};

const REQUESTS_AT_ONCE: usize = 16;

/// A partition that a listing has found, or the address of one that has not been asked for yet.
#[derive(Clone)]
pub(super) enum Partition {
    Found(Box<InputFile>),
    Listed(PathBuf),
}

impl Partition {
    pub(super) fn path(&self) -> &Path {
        match self {
            Self::Found(file) => &file.path,
            Self::Listed(address) => address,
        }
    }

    pub(super) fn find(&self) -> Result<InputFile> {
        let address = self.path().to_string_lossy();
        match self {
            Self::Found(file) => Ok(InputFile::clone(file)),
            Self::Listed(_) => InputFile::on_web(&address)?.ok_or_else(|| {
                invalid!("the partition {address} is missing; read a whole copy of the catalog")
            }),
        }
    }
}

/// The files of these `partitions`, which get the caller's choices that `first` has.
pub(super) fn find_all(partitions: &[Partition], first: &InputFile) -> Result<Vec<InputFile>> {
    let find = |partition: &Partition| match partition.path() == first.path {
        true => Ok(first.clone()),
        false => Ok(partition.find()?.opened_like(first)),
    };
    if let [Partition::Found(_), ..] = partitions {
        return partitions.iter().map(find).collect();
    }
    let mut files = Vec::new();
    for some in partitions.to_vec().chunks_mut(REQUESTS_AT_ONCE) {
        files.extend(side_by_side(some, |partition| find(partition))?);
    }
    Ok(files)
}

pub(super) struct Distant {
    catalog: Arc<HatsCatalog>,
    /// The catalog's first partition, whether or not it is wanted.
    first: Arc<parquet::Files>,
    all: Arc<[Partition]>,
    wanted: Vec<Partition>,
    /// The cells in doubt that are wanted too.
    doubtful: Vec<Cell>,
    opened: Mutex<Option<Arc<dyn Source>>>,
}

impl Distant {
    pub(super) fn new(
        catalog: Arc<HatsCatalog>,
        first: parquet::Files,
        wanted: Vec<Partition>,
        doubtful: Vec<Cell>,
    ) -> Self {
        let (first, all) = (first.into(), wanted[..].into());
        Self { catalog, first, all, wanted, doubtful, opened: None.into() }
    }

    fn is_whole(&self) -> bool {
        self.wanted.len() == self.all.len()
    }

    fn opened(&self) -> Result<Arc<dyn Source>> {
        let mut opened = self.opened.lock();
        let source = opened.clone().map_or_else(|| self.open(), Ok)?;
        Ok(opened.insert(source).clone())
    }

    fn open(&self) -> Result<Arc<dyn Source>> {
        let first = &self.first.files()[0];
        let has_first = self.wanted.first().is_some_and(|it| it.path() == first.file.path);
        let mut files = Vec::from_iter((!has_first).then(|| first.file.clone()));
        files.extend(find_all(&self.wanted, &first.file)?);
        let source = parquet::Files::open(files)?;
        // The call has been judged and planned by the first partition's types, units and remarks.
        let fields = |own: &FileColumns| {
            Vec::from_iter(own.columns.iter().map(|it| it.field.clone().with_nullable(true)))
        };
        let odd = source.files().iter().find(|own| fields(own) != fields(first));
        if odd.is_some() || source.schema() != self.schema() {
            return Err(invalid!(
                "{} describes its columns otherwise than {} does; download the catalog, and give its path",
                odd.map_or("a later partition".into(), |odd| odd.file.to_string()),
                first.file
            ));
        }
        if self.is_whole() {
            self.catalog.check_has_all_rows(&source)?;
        } else if !self.doubtful.is_empty() && self.catalog.needs_counting(&self.all) {
            let all = parquet::Files::open(find_all(&self.all, &first.file)?)?;
            self.catalog.check_has_all_rows(&all)?;
        }
        let wanted = source.only_files(&|path| has_first || path != first.file.path);
        Ok(wanted.unwrap_or(Arc::new(source)))
    }
}

impl Source for Distant {
    fn schema(&self) -> SchemaRef {
        self.first.schema()
    }

    fn rows(&self) -> Option<u64> {
        self.catalog.promised_rows().filter(|_| self.is_whole())
    }

    fn read(&self, selection: Selection) -> Result<Batches> {
        self.opened()?.read(selection)
    }

    fn files(&self) -> &[FileColumns] {
        self.first.files()
    }

    fn only_files(&self, is_wanted: &dyn Fn(&Path) -> bool) -> Option<Arc<dyn Source>> {
        let wanted = Vec::from_iter(self.wanted.iter().filter(|it| is_wanted(it.path())).cloned());
        let mut doubtful = self.doubtful.clone();
        doubtful.retain(|&cell| is_wanted(partition(cell).as_ref()));
        let (catalog, first, all) = (self.catalog.clone(), self.first.clone(), self.all.clone());
        let fewer = |wanted| Self { catalog, first, all, wanted, doubtful, opened: None.into() };
        (wanted.len() < self.wanted.len()).then(|| Arc::new(fewer(wanted)) as _)
    }

    fn locate(&self, row: u64) -> Option<String> {
        self.opened().ok()?.locate(row)
    }
}
