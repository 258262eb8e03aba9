//! After a load: finding out which doubtful batches were stored, and reading every detection.

use std::thread;
use std::time::Duration;

use skyweave_client::{Call, Query, Sky, Source};
use skyweave_error::Result;

use super::feeds::Stream;
use super::plan::{Part, Plan, rows_of};
use super::record::{Answered, Played, ReadBack};
use super::shape::DETECTIONS;
use super::tables::wrong_column;
use crate::astronomers::region_of;
use crate::digest::Digest;
use crate::load;
use crate::play::{LEAD, PAUSE_FOR_OTHER_SENDERS, unix_time};
use crate::threads::{CALLS_AT_ONCE, several_at_once};

/// A cluster that has fallen behind has stored all that it will once it has stored nothing for so long.
const QUIET: Duration = Duration::from_secs(3);

const FIELDS_AT_ONCE: usize = 4;

/// Reading a whole field may take so many times as long as a batch may.
const TIMEOUTS_FOR_A_FIELD: u32 = 10;

impl Plan {
    /// Adds to a record what the store now has. If this fails, the record says so too.
    pub fn read_back(&self, sky: &Sky, played: &mut Played) -> Result<()> {
        let read = self.await_last_batch(sky, played).and_then(|counted| {
            self.settle_doubts(sky, played)?;
            self.read_fields(sky, played, counted)
        });
        let failed = |error| ReadBack::Failed(format!("it could not be read ({error})"));
        played.stored = read.clone().unwrap_or_else(failed);
        read.map(drop)
    }

    /// Waits until every batch is stored, or no more will be, and says how many rows there are.
    fn await_last_batch(&self, sky: &Sky, played: &Played) -> Result<u64> {
        let firsts = self.parts.iter().filter(|part| part.stream != Stream::Again);
        let all_rows = rows_of(self.earlier.iter().chain(firsts));
        let others_end = played.start + self.pipeline.duration + self.pipeline.timeout + LEAD;
        let (mut rows, mut since) = (self.detections_in(sky)?, unix_time());
        loop {
            let is_alone = played.share.sender.count == 1 || unix_time() > others_end;
            if rows >= all_rows || (is_alone && unix_time() > since + QUIET) {
                return Ok(rows);
            }
            thread::sleep(PAUSE_FOR_OTHER_SENDERS);
            let now = self.detections_in(sky)?;
            if now != rows {
                (rows, since) = (now, unix_time());
            }
        }
    }

    /// A batch whose outcome is unknown may have been committed, and later answers must then hold it.
    fn settle_doubts(&self, sky: &Sky, played: &mut Played) -> Result<()> {
        let sent = self.parts_of(played.share).into_iter().zip(&mut played.parts);
        let look_up = |(part, answered): (&Part, &mut Answered)| {
            let catalog = self.catalog(DETECTIONS, part.field);
            let receipt = sky.receipt(&catalog, &part.key, self.call())?;
            (answered.version, answered.is_in_doubt) = (receipt.map(|it| it.version.0), false);
            Ok(())
        };
        let doubts = sent.filter(|(_, answered)| answered.is_in_doubt);
        several_at_once(CALLS_AT_ONCE, doubts, look_up).map(drop)
    }

    /// Reads every column of every detection. Several senders each read some of the fields.
    fn read_fields(&self, sky: &Sky, played: &Played, counted: u64) -> Result<ReadBack> {
        let nothing = vec![Digest::default(); self.pipeline.users()];
        let call =
            || Call::default().within(self.pipeline.timeout.checked_mul(TIMEOUTS_FOR_A_FIELD));
        let read = |field: usize| {
            let all = Query::search(Source::Catalog(self.catalog(DETECTIONS, field)));
            let region = Some(region_of(self.fields[field].surroundings())?);
            let (mut by_user, columns) = (nothing.clone(), self.pipeline.measurements());
            for batch in sky.query(Query { region, ..all }, Vec::new(), call())?.rows(call()) {
                let batch = [batch?];
                if let Some(name) = wrong_column(&batch, "", DETECTIONS, columns)? {
                    return Ok(ReadBack::Wrong(format!("the column {name} is wrong or missing")));
                }
                by_user[self.user_of(field)] += Digest::of_rows(&batch)?;
            }
            Ok(ReadBack::Read { by_user, counted })
        };
        let fields = load::share(0..self.fields.len(), played.share.sender);
        let read = several_at_once(FIELDS_AT_ONCE, fields, read)?;
        Ok(read.into_iter().fold(ReadBack::Read { by_user: nothing, counted }, ReadBack::and))
    }
}
