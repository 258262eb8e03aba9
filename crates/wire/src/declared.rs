//! Checking what a stranger's Arrow streams declare, before any of it is decoded.
//!
//! Arrow's decoder believes its input. A few bytes can make it allocate without limit, which cannot
//! be caught, or check the same text for hours.

use arrow::error::ArrowError;
use arrow::ipc::{Field, Message, MetadataVersion, RecordBatch, Type, UnionMode};
use skyweave_error::{Result, invalid};
use skyweave_ledger::schema_bytes::verified_message;

/// A column of nulls or of runs takes no bytes however long it is, but Arrow may make a bit for each
/// of its values. A batch unpacks to 256 MiB at most, and an item of a list counts as 8 bytes.
const LONGEST_EMPTY_COLUMN: u64 = 1 << 26;
const MOST_VALUES: u64 = 1 << 33;

/// A catalog from before those limits may have lists as long as Arrow's own offsets allow.
const LONGEST_STORED_COLUMN: u64 = 1 << 32;

/// Views of strings may overlap, and Arrow checks the text of each.
const MOST_VIEWED_BYTES: u64 = 1 << 30;

/// A batch takes this much for each of its own arrays, but nothing for those of its dictionaries.
const BYTES_FOR_AN_ARRAY: u64 = 16;
const MOST_FREE_ARRAYS: u64 = 1 << 18;

/// An array or a field takes ten times as much once it is decoded, so padding must not buy more of them.
const MOST_ARRAYS: u64 = 1 << 21;
const MOST_SCHEMA_BYTES: u64 = 16 << 20;

const VIEW_BYTES: usize = 16;

/// How far the maker of some streams is believed.
#[derive(Clone, Copy)]
pub(crate) enum Trust {
    /// It is the holder of a token or a pass.
    None,
    /// It is a server or an administrator, and may be passing on stored rows.
    Some,
}

/// What decoding some streams would take.
#[derive(Default)]
pub(crate) struct Declared {
    stream_bytes: u64,
    schema_bytes: u64,
    longest_column: u64,
    values: u64,
    viewed_bytes: u64,
    arrays: u64,
}

impl Declared {
    pub(crate) fn check(&self, trust: Trust) -> Result<()> {
        let empty_values = self.longest_column.saturating_sub(8 * self.stream_bytes);
        let is_modest = match trust {
            Trust::Some => empty_values <= LONGEST_STORED_COLUMN,
            Trust::None => {
                empty_values <= LONGEST_EMPTY_COLUMN
                    && self.values <= MOST_VALUES
                    && self.viewed_bytes <= MOST_VIEWED_BYTES
                    && self.arrays <= MOST_FREE_ARRAYS + self.stream_bytes / BYTES_FOR_AN_ARRAY
                    && self.arrays <= MOST_ARRAYS
                    && self.schema_bytes <= MOST_SCHEMA_BYTES
            }
        };
        is_modest.then_some(()).ok_or_else(|| {
            invalid!(
                "a batch declares more values than can be unpacked; send smaller batches, or shorter lists"
            )
        })
    }

    /// Takes note of the first of `streams`, and gives its length.
    ///
    /// The decoder allocates whatever a compressed buffer declares, copies each buffer that is out of
    /// line even if all are the same bytes, and joins growing dictionaries. We make none of these.
    pub(crate) fn add_first(&mut self, streams: &[u8]) -> Result<usize, ArrowError> {
        let mut rest = streams;
        let refuse = |problem: &str| ArrowError::IpcError(problem.into());
        let mut take =
            |bytes: usize| rest.split_off(..bytes).ok_or_else(|| refuse("it is cut short"));
        let (mut columns, mut fields, mut most_shared_buffers) = (Vec::new(), Vec::new(), 0);
        loop {
            let &[0xff, 0xff, 0xff, 0xff, a, b, c, d] = take(8)? else {
                return Err(refuse("a mark is missing"));
            };
            let header = take(u32::from_le_bytes([a, b, c, d]) as usize)?;
            if header.is_empty() {
                let length = streams.len() - rest.len();
                self.stream_bytes += length as u64;
                return Ok(length);
            }
            let message = verified_message(header)?;
            let body = take(message.bodyLength() as usize)?;
            if let Some(schema) = message.header_as_schema() {
                self.schema_bytes += header.len() as u64;
                columns = Vec::from_iter(schema.fields().into_iter().flatten());
                fields = with_descendants(columns.clone());
            }
            let dictionary = message.header_as_dictionary_batch();
            let Some(batch) = message.header_as_record_batch().or_else(|| dictionary?.data())
            else {
                continue;
            };
            let lengths = batch.buffers().into_iter().flatten().map(|of| of.length() as usize);
            if batch.compression().is_some()
                || dictionary.is_some_and(|dictionary| dictionary.isDelta())
                || lengths.fold(0, usize::saturating_add) > body.len()
            {
                return Err(refuse("a batch is compressed, or shares its bytes"));
            }
            let lengths = batch.nodes().into_iter().flatten().map(|array| array.length());
            for values in lengths.chain([batch.length()]).map(i64::cast_unsigned) {
                self.longest_column = self.longest_column.max(values);
                self.values = self.values.saturating_add(values);
            }
            // Each batch gets its own list of the arrays and the buffers of every dictionary.
            let arrays = (fields.len() as u64).saturating_mul(most_shared_buffers + 1);
            self.arrays = self.arrays.saturating_add(arrays);
            let Some(counts) = batch.variadicBufferCounts().filter(|of| !of.is_empty()) else {
                continue;
            };
            // The walks below are bounded by the limit on arrays, which has not been checked yet.
            if self.arrays > MOST_FREE_ARRAYS + self.stream_bytes + streams.len() as u64 {
                continue;
            }
            let mut buffers = Buffers { message, batch, body, next: 0, next_count: 0, viewed: 0 };
            if let Some(id) = dictionary.map(|dictionary| dictionary.id()) {
                let most = counts.iter().map(|count| u64::from(count as u32)).max();
                most_shared_buffers = most_shared_buffers.max(most.unwrap_or_default());
                let has_id = |field: &&Field| field.dictionary().is_some_and(|of| of.id() == id);
                let mut users = fields.iter().filter(has_id);
                users.next().into_iter().for_each(|&field| buffers.pass_values(field));
                if users.next().is_some() {
                    return Err(refuse("columns share a dictionary of views"));
                }
            } else {
                columns.iter().for_each(|&column| buffers.pass(column));
            }
            self.viewed_bytes = self.viewed_bytes.saturating_add(buffers.viewed);
        }
    }
}

fn with_descendants(mut fields: Vec<Field<'_>>) -> Vec<Field<'_>> {
    let mut next = 0;
    while let Some(&field) = fields.get(next) {
        fields.extend(field.children().into_iter().flatten());
        next += 1;
    }
    fields
}

/// Goes through a batch's buffers as the decoder will, and adds up the lengths of its views of strings.
struct Buffers<'a> {
    message: Message<'a>,
    batch: RecordBatch<'a>,
    body: &'a [u8],
    next: usize,
    next_count: usize,
    viewed: u64,
}

impl Buffers<'_> {
    fn pass(&mut self, field: Field<'_>) {
        match field.dictionary() {
            Some(_) => self.next += 2,
            None => self.pass_values(field),
        }
    }

    fn pass_values(&mut self, field: Field<'_>) {
        let (own_buffers, has_children) = match field.type_type() {
            Type::Null => (0, false),
            Type::RunEndEncoded => (0, true),
            Type::Struct_ | Type::FixedSizeList => (1, true),
            Type::List | Type::LargeList | Type::Map => (2, true),
            Type::ListView | Type::LargeListView => (3, true),
            Type::Union => {
                let is_dense =
                    field.type_as_union().is_some_and(|of| of.mode() == UnionMode::Dense);
                let has_nulls = self.message.version() < MetadataVersion::V5;
                (1 + usize::from(is_dense) + usize::from(has_nulls), true)
            }
            Type::Utf8 | Type::LargeUtf8 | Type::Binary | Type::LargeBinary => (3, false),
            Type::Utf8View => {
                self.viewed = self.viewed.saturating_add(self.viewed_by_next().unwrap_or_default());
                (2 + self.take_count(), false)
            }
            Type::BinaryView => (2 + self.take_count(), false),
            _ => (2, false),
        };
        self.next += own_buffers;
        if has_children {
            field.children().into_iter().flatten().for_each(|child| self.pass(child));
        }
    }

    /// How many buffers of text the next column of views has. The decoder stops at a wrong number.
    fn take_count(&mut self) -> usize {
        let counts = self.batch.variadicBufferCounts().filter(|of| self.next_count < of.len());
        self.next_count += 1;
        counts.map_or(0, |counts| counts.get(self.next_count - 1) as u32 as usize)
    }

    /// The views follow the nulls, and each begins with its length.
    fn viewed_by_next(&self) -> Option<u64> {
        let views = self.batch.buffers().filter(|of| self.next + 1 < of.len())?.get(self.next + 1);
        let views = self.body.get(views.offset() as usize..)?.get(..views.length() as usize)?;
        let length = |&[a, b, c, d, ..]: &[u8; VIEW_BYTES]| u32::from_le_bytes([a, b, c, d]);
        Some(views.as_chunks().0.iter().map(length).map(u64::from).sum())
    }
}
