//! A table of CSV files, whose types are found by a survey before its rows are read.

use std::collections::HashMap;
use std::iter::zip;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use skyweave_batch::{LOST_ZEROS, NUMBERS_AND_WORDS, PADDED_TO, UNEVEN_NUMBERS, names_an_id};
use skyweave_error::{Result, invalid};

use super::blocks::{Block, Sheet};
use super::layout::flawed;
use super::strays::Census;
use super::survey::{Rows, Survey};
use super::totals;
use super::typing::{Hints, type_of};
use super::values::{Column, Fit, is_label};
use crate::batch::{Batches, assemble};
use crate::columns::{self, FileColumns};
use crate::input::InputFile;
use crate::parallel::{Job, in_order};
use crate::recipe;
use crate::sequential::Jobs;
use crate::source::{Doubt, Selection, Source};
use crate::vizier::Declarations;

pub(crate) struct Files {
    schema: SchemaRef,
    /// The types of the columns that are in the files themselves, in the first file's order.
    types: Vec<DataType>,
    /// The columns that look like numbers and may yet be text, each with why it is refused, or
    /// with one of its words if it is only marked.
    doubts: Doubts,
    parts: Vec<Arc<Part>>,
    columns: Vec<FileColumns>,
}

/// One file of a table.
#[derive(Clone)]
struct Part {
    sheet: Arc<Sheet>,
    /// Where each of the first file's columns is in this file.
    positions: Vec<usize>,
    blocks: Vec<Rows>,
    /// Whether a line that starts with `#` is a row, if it has a field for each column.
    keeps_hashed: bool,
}

type Doubts = HashMap<String, (Doubt, Option<String>)>;
type SurveyJobs = Box<dyn Iterator<Item = Job<(usize, Survey)>>>;
type Surveys = Box<dyn Iterator<Item = Result<(usize, Survey)>>>;

impl Files {
    pub(crate) fn open(files: Vec<InputFile>) -> Result<Self> {
        let mut sheets = files.into_iter().map(Sheet::open).collect::<Result<Vec<_>>>()?;
        // Only its rows show how long the last array of SExtractor's is.
        if let Some(names) = sheets.iter().find(|it| !it.is_empty).map(|it| it.layout.names.clone())
        {
            sheets.retain(|Sheet { is_empty, layout, .. }| {
                !is_empty
                    || layout.descriptions.is_empty()
                    || names == layout.names
                    || !names.starts_with(&layout.names)
            });
        }
        Self::survey(sheets, |jobs| Box::new(in_order(jobs)))
    }

    /// Reads all of the `sheets`, of which there is at least one, by having `run` do the jobs.
    pub(super) fn survey(sheets: Vec<Sheet>, run: fn(SurveyJobs) -> Surveys) -> Result<Self> {
        let sheets: Vec<_> = sheets.into_iter().map(Arc::new).collect();
        let (first, names) = (&sheets[0].file, &sheets[0].layout.names);
        let part = |sheet: &Arc<Sheet>| {
            if sheet.layout.declared.is_some() {
                return Err(invalid!(
                    "{first} is plain CSV but {} is ECSV; move one of them away",
                    sheet.file
                ));
            }
            let positions = columns::positions((first, names), (&sheet.file, &sheet.layout.names))?;
            let (sheet, blocks) = (sheet.clone(), Vec::new());
            Ok(Part { sheet, positions, blocks, keeps_hashed: false })
        };
        let mut parts = sheets.iter().map(part).collect::<Result<Vec<_>>>()?;

        let jobs = sheets.clone().into_iter().enumerate().flat_map(|(index, sheet)| {
            sheet.blocks().map(move |block| match (block, sheet.clone()) {
                (Ok(block), sheet) => {
                    Job::once(block.text.len(), move || Ok((index, Survey::of(&sheet, &block)?)))
                }
                (Err(error), _) => Job::failed(error),
            })
        });
        let mut surveys: Vec<_> = parts.iter().map(|_| Survey::default()).collect();
        for surveyed in run(Box::new(jobs)) {
            let (index, survey) = surveyed?;
            surveys[index].extend(survey);
        }

        let mut plain = vec![Fit::ANY; names.len()];
        zip(&parts, &surveys).for_each(|(part, survey)| part.merge(&survey.plain, &mut plain));
        let mut fits = plain.clone();
        let (mut censuses, mut strays) =
            (vec![Census::default(); names.len()], vec![None; names.len()]);
        for (part, survey) in zip(&mut parts, surveys) {
            for (column, own) in
                part.positions.iter().filter_map(|&at| survey.censuses.get(at)).enumerate()
            {
                censuses[column].merge(own);
                strays[column] = strays[column].take().or_else(|| own.refusal(&part.sheet.file));
            }
            if let Some(line) = survey.repeated_header {
                if plain.iter().any(|fit| fit.is_typed()) {
                    return Err(flawed(&part.sheet.file, line, REPEATED_HEADER));
                }
                zip(&mut fits, names).for_each(|(fit, name)| fit.admit(name));
            }
            let first = zip(&part.positions, &plain).find(|(position, _)| **position == 0);
            part.keeps_hashed =
                survey.keeps_hashed(&part.sheet, first.map_or(Fit::ANY, |(_, fit)| *fit))?;
            survey.check_blank_lines(&part.sheet)?;
            if let Some(label) = survey.ends_in_totals.flatten() {
                totals::refusal(&part.sheet, label)?.map_or(Ok(()), Err)?;
            }
            if part.keeps_hashed {
                part.merge(&survey.hashed, &mut fits);
            }
            part.blocks = survey.blocks;
        }

        let has_unit = |column: usize| {
            parts.iter().any(|part| part.sheet.layout.unit(part.positions[column]).is_some())
        };
        let declared = Declarations::in_comments(&sheets[0].layout.comments);
        let data_type = |(column, fit): (usize, &Fit)| {
            let is_of_characters = declared.is_of_characters(&names[column]);
            type_of(&names[column], *fit, Hints { has_unit: has_unit(column), is_of_characters })
        };
        let types: Vec<_> = fits.iter().enumerate().map(data_type).collect();
        let doubt = |column: usize| {
            let (fit, kind) = (fits[column], &types[column]);
            // VizieR writes nothing but numbers in a column of them.
            let may_be_numbers = !is_label(&names[column]) && !sheets[0].is_vizier;
            let (census, shows_amounts) =
                (&censuses[column], has_unit(column) || fit.shows_numbers());
            let has_strays = census.has_decimal_comma()
                || (may_be_numbers && census.is_of_numbers(shows_amounts));
            if has_strays && strays[column].is_some() {
                Some((Doubt::Strays, strays[column].clone()))
            } else if may_be_numbers
                && kind.is_string()
                && let Some(word) = census.word_among_numbers(shows_amounts)
            {
                Some((Doubt::Mixed, Some(word)))
            } else if may_be_numbers && kind.is_string() && census.has_only_numbers() {
                Some(match fit.only_width() {
                    Some(width) => (Doubt::Codes, Some(width.to_string())),
                    None => (Doubt::Mixed, Some(UNEVEN_NUMBERS.into())),
                })
            } else if (fit.is_padded() && kind.is_numeric())
                || (kind.is_floating() && names_an_id(&names[column]))
            {
                Some((Doubt::Zeros, None))
            } else if fit.has_plus() && kind.is_integer() {
                Some((Doubt::Plus, None))
            } else {
                (fit.has_placeholders() && fit.is_typed() && !kind.is_string())
                    .then_some((Doubt::Placeholders, None))
            }
        };
        let doubts: Doubts =
            (0..names.len()).filter_map(|at| Some((names[at].clone(), doubt(at)?))).collect();
        Self::new(types, doubts, parts.into_iter().map(Arc::new).collect())
    }

    fn new(types: Vec<DataType>, doubts: Doubts, parts: Vec<Arc<Part>>) -> Result<Self> {
        let of_file = |part: &Arc<Part>| {
            let mut own_types = types.clone();
            zip(&part.positions, &types).for_each(|(&at, of)| own_types[at] = of.clone());
            let remarks = part.sheet.remarks.lock().clone();
            let own = part.sheet.layout.fields(|position| own_types[position].clone(), remarks);
            let fields = part.positions.iter().map(|&position| own[position].clone());
            let stored = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
            let mut columns = recipe::Column::all_stored(&stored);
            for column in &mut columns {
                match doubts.get(column.field.name()).cloned() {
                    Some((Doubt::Mixed, Some(word))) => {
                        column.field.metadata_mut().insert(NUMBERS_AND_WORDS.into(), word);
                    }
                    Some((Doubt::Codes, Some(width))) => {
                        column.field.metadata_mut().insert(PADDED_TO.into(), width);
                    }
                    Some((Doubt::Zeros, _)) if column.field.data_type().is_integer() => {
                        column.field.metadata_mut().insert(LOST_ZEROS.into(), String::new());
                    }
                    Some((_, Some(refusal))) => column.recipe = recipe::Recipe::Refused(refusal),
                    _ => {}
                }
            }
            FileColumns::new(&part.sheet.file, stored, columns)
        };
        let mut columns: Vec<_> = parts.iter().map(of_file).collect();
        let schema = columns::share(&mut columns)?;
        Ok(Self { schema, types, doubts, parts, columns })
    }

    pub(super) fn jobs(&self, selection: &Selection) -> Result<Jobs> {
        let readings = columns::readings(&self.columns, selection)?;
        Ok(Box::new(zip(self.parts.clone(), readings).flat_map(|(part, reading)| {
            part.jobs(Arc::new(reading.stored().clone())).map(move |job| reading.finish(job))
        })))
    }
}

const REPEATED_HEADER: &str = "repeats the names of the columns, as where two files were joined; \
    delete it, or keep the files apart in a folder";

impl Part {
    /// Adds what this file's `own` columns fit to what the table's do.
    fn merge(&self, own: &[Fit], table: &mut [Fit]) {
        for (fit, &position) in zip(table, &self.positions) {
            fit.merge(own.get(position).copied().unwrap_or(Fit::ANY));
        }
    }

    /// The rows of each block.
    fn rows(&self) -> impl Iterator<Item = usize> {
        self.blocks.iter().map(|rows| rows.plain + if self.keeps_hashed { rows.hashed } else { 0 })
    }

    /// A job for each block that the survey found, with the rows that it found there.
    fn jobs(self: Arc<Self>, selection: Arc<Selection>) -> impl Iterator<Item = Job<RecordBatch>> {
        let (mut blocks, rows) = (self.sheet.blocks(), Vec::from_iter(self.rows()));
        rows.into_iter().map(move |rows| match blocks.next() {
            Some(Ok(block)) => {
                let bytes = block.text.len() + rows * selection.columns.len() * size_of::<f64>();
                let (part, selection) = (self.clone(), selection.clone());
                Job::once(bytes, move || part.decode(&block, rows, &selection))
            }
            Some(Err(error)) => Job::failed(error),
            None => Job::failed(self.sheet.file.changed()),
        })
    }

    fn decode(
        &self,
        block: &Block,
        surveyed_rows: usize,
        selection: &Selection,
    ) -> Result<RecordBatch> {
        let Selection { columns: selected, schema } = selection;
        let mut columns: Vec<_> = schema
            .fields()
            .iter()
            .map(|field| Column::new(field.data_type(), surveyed_rows))
            .collect();
        let mut rows = 0;
        let used = Vec::from_iter(selected.iter().map(|&column| self.positions[column]));
        self.sheet.parse(block, &used, |fields, is_hashed, _| {
            if is_hashed && !self.keeps_hashed {
                return Ok(());
            }
            rows += 1;
            zip(&mut columns, &used)
                .try_for_each(|(column, &position)| column.push(&fields[position]))
                .ok_or_else(|| self.sheet.file.changed())
        })?;
        if rows != surveyed_rows {
            return Err(self.sheet.file.changed());
        }
        assemble(schema, columns.into_iter().map(Column::finish).collect(), rows)
    }

    fn line_of(&self, block: usize, row: u64) -> Option<u64> {
        let (mut rows, mut found) = (0, None);
        let parsed =
            self.sheet.parse(&self.sheet.blocks().nth(block)?.ok()?, &[], |_, is_hashed, line| {
                if !is_hashed || self.keeps_hashed {
                    found = found.or_else(|| (rows == row).then(line));
                    rows += 1;
                }
                Ok(())
            });
        parsed.ok().and(found)
    }
}

impl Source for Files {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn rows(&self) -> Option<u64> {
        let rows = self.parts.iter().flat_map(|part| part.rows()).map(|rows| rows as u64);
        Some(rows.sum())
    }

    fn read(&self, selection: Selection) -> Result<Batches> {
        Ok(Box::new(in_order(self.jobs(&selection)?)))
    }

    fn files(&self) -> &[FileColumns] {
        &self.columns
    }

    fn with_text_in(&self, names: &[&str]) -> Option<Result<Arc<dyn Source>>> {
        let types = zip(&self.parts[0].sheet.layout.names, &self.types).map(|(name, found)| {
            if names.contains(&name.as_str()) { DataType::Utf8 } else { found.clone() }
        });
        let mut doubts = self.doubts.clone();
        doubts.retain(|name, _| !names.contains(&name.as_str()));
        let files = Self::new(types.collect(), doubts, self.parts.clone());
        Some(files.map(|files| Arc::new(files) as _))
    }

    fn doubt_about(&self, name: &str) -> Option<Doubt> {
        self.doubts.get(name).map(|(doubt, _)| *doubt)
    }

    fn locate(&self, mut row: u64) -> Option<String> {
        for part in &self.parts {
            for (block, rows) in part.rows().enumerate() {
                if row < rows as u64 {
                    return Some(format!(
                        "line {} of {}",
                        part.line_of(block, row)?,
                        part.sheet.file
                    ));
                }
                row -= rows as u64;
            }
        }
        None
    }
}
