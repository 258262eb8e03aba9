//! Cutting sorted runs into one segment for each cell, margins included.

use std::collections::BTreeMap;
use std::ops::Range;

use arrow::array::{AsArray, RecordBatch, UInt32Array};
use arrow::compute::{concat, take_record_batch};
use arrow::datatypes::UInt64Type;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Holders, Segment, Versions};
use skyweave_sky::{Cell, Radius, Tiling, margin_copies, rows_in};
use skyweave_store::{Scratch, ScratchRows, SegmentId};

use crate::{Run, sort};

/// However wide its rows are, a segment stays near this size, for it is sorted in memory.
pub const LARGEST_SEGMENT_BYTES: usize = 96 << 20;

/// Which of a run's rows go to which cells.
pub struct Sharing {
    run: ScratchRows,
    homes: Vec<(Cell, Range<usize>)>,
    /// The margin copies, by cell and then by key.
    copies: ScratchRows,
    margins: Vec<(Cell, Range<usize>)>,
}

impl Sharing {
    /// Shares out `run` among the cells of `tiling`.
    pub fn new(run: &Run, tiling: &Tiling, margin: Radius, scratch: &Scratch) -> Result<Self> {
        let keys = run.checked_keys()?;
        let mut homes: Vec<(Cell, Range<usize>)> = Vec::new();
        while let Some(&key) = keys.get(homes.last().map_or(0, |(_, rows)| rows.end)) {
            let home = tiling.home(key);
            homes.push((home, rows_in(&keys, home.keys())));
        }
        let copied = margin_copies(&keys, tiling, margin);
        let mut margins: Vec<(Cell, Range<usize>)> = Vec::new();
        for of_cell in copied.chunk_by(|a, b| a.0 == b.0) {
            let start = margins.last().map_or(0, |(_, rows)| rows.end);
            margins.push((of_cell[0].0, start..start + of_cell.len()));
        }
        let rows = UInt32Array::from_iter_values(copied.iter().map(|&(_, row)| row as u32));
        let run = run.rows_in_order()?;
        // To view text that is on disk is to copy it, so no more is viewed than is needed.
        let all = run.view(0..rows.values().iter().max().map_or(0, |&last| last as usize + 1))?;
        let copies = scratch.keep(take_record_batch(&all, &rows).map_err(Error::internal)?)?;
        Ok(Self { run, homes, copies, margins })
    }
}

/// The recipe for one segment.
pub struct Cut {
    /// The segment's cell.
    pub cell: Cell,
    /// How many of its rows are at home there.
    pub home_rows: u32,
    /// How many are margin copies.
    pub margin_rows: u32,
    /// About how large it is.
    pub bytes: usize,
    /// Which rows of which of [`Cuts::sources`] it has.
    pieces: Vec<(u32, Range<u32>)>,
}

/// The recipes for all the segments of a batch.
pub struct Cuts {
    /// The recipes in order of cell. A segment's number is its place here.
    pub cuts: Vec<Cut>,
    sources: Vec<ScratchRows>,
}

impl Cuts {
    /// Plans a segment for each cell that has rows, or several where it has over `most_rows`.
    pub fn new(sharings: Vec<Sharing>, most_rows: usize) -> Self {
        let mut cells: BTreeMap<Cell, Vec<Cut>> = BTreeMap::new();
        let mut sources = Vec::new();
        for Sharing { run, homes, copies, margins } in sharings {
            for (source, shares, is_home) in [(run, homes, true), (copies, margins, false)] {
                for (cell, mut rows) in shares {
                    // One cell's rows may have far longer texts or lists than the others'.
                    let row_bytes =
                        source.bytes_of(rows.clone()).div_ceil(rows.len().max(1)).max(1);
                    let cuts = cells.entry(cell).or_default();
                    while !rows.is_empty() {
                        let room = |cut: &Cut| {
                            let by_bytes =
                                LARGEST_SEGMENT_BYTES.saturating_sub(cut.bytes).div_ceil(row_bytes);
                            by_bytes
                                .min(most_rows.max(1) - (cut.home_rows + cut.margin_rows) as usize)
                        };
                        let mut cut =
                            cuts.pop_if(|cut| room(cut) > 0).unwrap_or_else(|| Cut::empty(cell));
                        let taken = rows.len().min(room(&cut));
                        cut.pieces.push((
                            sources.len() as u32,
                            rows.start as u32..(rows.start + taken) as u32,
                        ));
                        *if is_home { &mut cut.home_rows } else { &mut cut.margin_rows } +=
                            taken as u32;
                        cut.bytes += taken * row_bytes;
                        cuts.push(cut);
                        rows.start += taken;
                    }
                }
                sources.push(source);
            }
        }
        Self { cuts: cells.into_values().flatten().collect(), sources }
    }

    /// The segments' numbers, in consecutive groups of about `bytes`.
    pub fn groups(&self, bytes: usize) -> Vec<Range<usize>> {
        self.groups_with_overhead(bytes, 0)
    }

    /// The same, if each segment takes `overhead_bytes` besides its values.
    pub fn groups_with_overhead(&self, bytes: usize, overhead_bytes: usize) -> Vec<Range<usize>> {
        let mut groups = Vec::new();
        let (mut start, mut size) = (0, 0);
        for (number, cut) in self.cuts.iter().enumerate() {
            size += cut.bytes + overhead_bytes;
            if size >= bytes || number + 1 == self.cuts.len() {
                groups.push(start..number + 1);
                (start, size) = (number + 1, 0);
            }
        }
        groups
    }

    /// The rows of the segment with this `number`, in order of key.
    pub fn segment(&self, number: usize) -> Result<RecordBatch> {
        let pieces = self.cuts[number].pieces.iter().map(|(source, rows)| {
            (&self.sources[*source as usize], rows.start as usize..rows.end as usize)
        });
        let pieces: Vec<_> = pieces.collect();
        if let [(source, rows)] = &pieces[..] {
            // A segment may be used long after the scratch space has been confirmed.
            return source.detached(rows.clone());
        }
        let pieces: Vec<_> =
            pieces.into_iter().map(|(source, rows)| source.view(rows)).collect::<Result<_>>()?;
        // One column at a time is gathered and arranged, which keeps it in the processor's cache.
        let gather = |column: usize| {
            concat(&pieces.iter().map(|piece| piece.column(column).as_ref()).collect::<Vec<_>>())
                .map_err(Error::internal)
        };
        let schema = pieces[0].schema();
        let order =
            sort::order(gather(schema.fields().len() - 2)?.as_primitive::<UInt64Type>().values());
        let columns =
            (0..schema.fields().len()).map(|column| sort::arrange(&gather(column)?, &order));
        RecordBatch::try_new(schema, columns.collect::<Result<_>>()?).map_err(Error::internal)
    }
}

impl Cut {
    /// The segment that this makes, which has no version until it is committed.
    pub fn as_segment(&self, id: SegmentId, holders: Holders) -> Segment {
        let Self { cell, home_rows, margin_rows, bytes, .. } = *self;
        let (versions, bytes) = (Versions::default(), bytes as u64);
        Segment {
            id,
            cell,
            versions,
            shape: Default::default(),
            home_rows,
            margin_rows,
            bytes,
            holders,
            log: None,
            sifted: Default::default(),
            merged_through: Default::default(),
        }
    }

    fn empty(cell: Cell) -> Self {
        Self { cell, home_rows: 0, margin_rows: 0, bytes: 0, pieces: Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Float64Array, Int64Array, StringArray};

    use skyweave_store::array_bytes;

    use super::*;
    use crate::{Chunk, ColumnNames, Intake, Purpose};

    #[test]
    fn wide_rows_in_one_cell_do_not_pass_for_as_narrow_as_those_elsewhere() {
        let each = || (0..1000).map(|row| if row == 0 { (45.0, 4 << 20) } else { (225.0, 0) });
        let columns: [(_, ArrayRef); 4] = [
            ("id", Arc::new(Int64Array::from_iter_values(0..1000))),
            ("ra", Arc::new(Float64Array::from_iter_values(each().map(|(ra, _)| ra)))),
            ("dec", Arc::new(Float64Array::from(vec![45.0; 1000]))),
            ("x", Arc::new(StringArray::from_iter_values(each().map(|(_, of)| "x".repeat(of))))),
        ];
        let rows = RecordBatch::try_from_iter(columns).unwrap();
        let purpose = Purpose::Create(Radius::ZERO);
        let intake = Intake::new(&rows.schema(), &ColumnNames::default(), purpose).unwrap();
        let chunk = Chunk { batches: vec![rows], table: 0, first_row: 0, first_place: 0 };
        let (run, _) = intake.sort(chunk).unwrap();
        let share = |_| Sharing::new(&run, &Tiling::default(), Radius::ZERO, &Scratch::in_memory());
        let cuts = Cuts::new((0..40).map(share).collect::<Result<_>>().unwrap(), usize::MAX);
        for number in 0..cuts.cuts.len() {
            let bytes = array_bytes(cuts.segment(number).unwrap().column(3));
            assert!(bytes <= LARGEST_SEGMENT_BYTES + (4 << 20), "{bytes}");
        }
    }
}
