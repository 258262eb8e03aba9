//! Direct visits that are well formed and dishonest: odd outlines, and rows that are not as outlined.

use std::sync::Arc;

use arbitrary::{Result, Unstructured};
use arrow::array::{ArrayRef, Float64Array, RecordBatch, UInt32Array, UInt64Array};
use arrow::compute::take_record_batch;
use skyweave_protocol::{Outline, Service};
use skyweave_sky::Cell;

use crate::columns::{NUMBERS, column};
use crate::racks::with_racks;
use crate::site::{read_everything, stars};
use crate::succeeded;

pub(crate) fn feed(input: &[u8]) -> bool {
    let bytes = &mut Unstructured::new(input);
    with_racks(async |racks| {
        let count = *bytes.choose(&[3, 1, 40]).unwrap();
        let mut cargo = racks.cut("visit", stars(count), &racks.chart.tiling);
        distort_outline(bytes, &mut cargo.outline).unwrap();
        let odd = bytes.choose_index(cargo.segments.len()).unwrap();
        cargo.segments[odd] = distort_rows(bytes, &cargo.segments[odd]).unwrap();
        let sent = async {
            let deliveries = racks.route(&cargo).await?;
            if !deliveries.is_empty() {
                let handover = racks.deliver_all(&deliveries).await?;
                racks.gateway.clone().hand_over(handover).await?.acknowledgement.gather().await?;
            }
            Ok(())
        };
        let is_accepted = succeeded(sent.await);
        read_everything(&racks.gateway).await;
        is_accepted
    })
}

fn distort_outline(bytes: &mut Unstructured<'_>, outline: &mut Outline) -> Result<()> {
    let Outline { visit, cuts, .. } = outline;
    let (number, rows) = (bytes.choose_index(cuts.len())?, *bytes.choose(&[0, 1, 999, u32::MAX])?);
    let (cell, home_rows, margin_rows) = &mut cuts[number];
    match bytes.int_in_range(0..=15)? {
        0 => *cell = Cell::containing(cell.keys().start, bytes.int_in_range(0..=29)?),
        1 => std::mem::swap(home_rows, margin_rows),
        2 => *home_rows = rows,
        3 => *margin_rows = rows,
        4 => drop(cuts.remove(number)),
        5 => cuts.insert(number, cuts[number]),
        6 => {
            std::sync::Arc::make_mut(&mut visit.matches)[0].catalog =
                String::from(*bytes.choose(&["night", "nowhere"])?)
        }
        _ => {}
    }
    if bytes.ratio(7, 8)? {
        visit.fingerprint.rows = cuts.iter().map(|&(_, rows, _)| u64::from(rows)).sum();
    }
    Ok(())
}

fn distort_rows(bytes: &mut Unstructured<'_>, rows: &RecordBatch) -> Result<RecordBatch> {
    let (count, mut columns) = (rows.num_rows(), rows.columns().to_vec());
    let odd = bytes.choose_index(columns.len())?;
    match bytes.int_in_range(0..=6)? {
        0 => columns[odd] = column(bytes, count)?,
        1 => columns.insert(odd, column(bytes, count)?),
        2 => drop(columns.remove(odd)),
        3 => {
            let degrees = Float64Array::from_value(*bytes.choose(&NUMBERS)?, count);
            columns[1 + odd % 2] = Arc::new(degrees);
        }
        4 => {
            let place = *bytes.choose(&[Some(0), Some(u64::MAX), None])?;
            columns[rows.num_columns() - 1] = Arc::new(UInt64Array::from(vec![place; count]));
        }
        5 => {
            let taken = 0..*bytes.choose(&[0, count, count, count + 1])?;
            let taken = taken.map(|_| bytes.choose_index(count).map(|row| row as u32));
            let taken = UInt32Array::from(taken.collect::<Result<Vec<_>>>()?);
            return Ok(take_record_batch(rows, &taken).unwrap());
        }
        _ => {}
    }
    let named = |(number, column): (usize, ArrayRef)| (number.to_string(), column, true);
    let columns = columns.into_iter().enumerate().map(named);
    Ok(RecordBatch::try_from_iter_with_nullable(columns).unwrap())
}
