//! An answer as tables for the eye, a page at a time, so that it need not fit in memory.

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::util::pretty::pretty_format_batches_with_schema;
use skyweave_error::{Result, invalid};

const PAGE_ROWS: usize = 1000;

/// Prints every row, or only the heading if there are none, and counts them.
pub(crate) fn print(
    schema: SchemaRef,
    batches: impl Iterator<Item = Result<RecordBatch>>,
    print_page: impl Fn(String) -> Result<()>,
) -> Result<u64> {
    let flush = |page: &mut Vec<RecordBatch>| {
        let table = pretty_format_batches_with_schema(schema.clone(), &std::mem::take(page))
            .map(|table| crate::terminal::inert_lines(&table.to_string()));
        print_page(table.map_err(|cause| invalid!("cannot print a row ({cause}); use --output"))?)
    };
    let (mut page, mut rows) = (Vec::new(), 0);
    for batch in batches {
        let mut rest = batch?;
        while rest.num_rows() > 0 {
            if rows % PAGE_ROWS == 0 && rows > 0 {
                flush(&mut page)?;
            }
            let taken = rest.num_rows().min(PAGE_ROWS - rows % PAGE_ROWS);
            page.push(rest.slice(0, taken));
            rest = rest.slice(taken, rest.num_rows() - taken);
            rows += taken;
        }
    }
    flush(&mut page).map(|()| rows as u64)
}
