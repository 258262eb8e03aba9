//! One block of a column that is not read in place: which rows are null, and then their values.

use std::io;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanBufferBuilder, NullBufferBuilder, UInt32Array,
};
use arrow::buffer::{BooleanBuffer, Buffer, MutableBuffer, NullBuffer};
use arrow::compute::{concat, take};
use arrow::datatypes::DataType;

use crate::codec::{Decoder, Encoder, misshapen};
use crate::column::{detach, read_stream, write_stream};
use crate::kind::{Kind, Number, array_of};
use crate::picking::Picks;

pub(crate) fn encode(block: &ArrayRef, kind: &Kind, out: &mut Encoder) -> io::Result<()> {
    if matches!(kind, Kind::Streams) {
        let mut stream = Vec::new();
        // A slice would bring along some bits of its neighbours.
        write_stream(&detach(block).map_err(io::Error::other)?, &mut stream)?;
        out.word(stream.len() as u64);
        return out.bytes(&stream);
    }
    let nulls = block.nulls().filter(|nulls| nulls.null_count() > 0);
    out.word(nulls.is_some().into());
    nulls.map_or(Ok(()), |nulls| out.bits(&bytes_of_bits(nulls.inner())))?;
    if let Some(number) = Number::of(block.data_type()) {
        out.numbers(number, &mut number.ordinals(block))
    } else if let Some(flags) = block.as_boolean_opt() {
        let flags = nulls.map_or_else(|| flags.values().clone(), |it| flags.values() & it.inner());
        out.bits(&bytes_of_bits(&flags))
    } else if let Some(texts) = block.as_string_opt::<i32>() {
        let (mut lengths, mut bytes) = (Vec::with_capacity(texts.len()), Vec::new());
        for text in texts.iter().map(Option::unwrap_or_default) {
            lengths.push(text.len() as u64);
            bytes.extend_from_slice(text.as_bytes());
        }
        out.integers(&mut lengths)?;
        out.bytes(&bytes)
    } else {
        Ok(())
    }
}

/// The bits from the start of a byte, with zeros after the last.
pub(crate) fn bytes_of_bits(bits: &BooleanBuffer) -> Vec<u8> {
    let chunks = bits.bit_chunks();
    chunks.iter_padded().flat_map(u64::to_le_bytes).take(bits.len().div_ceil(8)).collect()
}

/// Blocks that are decoded one after another into one array.
pub(crate) struct Decoded {
    /// None if the blocks are Arrow streams.
    data_type: Option<DataType>,
    rows: usize,
    nulls: NullBufferBuilder,
    values: MutableBuffer,
    flags: BooleanBufferBuilder,
    offsets: Vec<i32>,
    streams: Vec<ArrayRef>,
    ordinals: Vec<u64>,
}

impl Decoded {
    /// Has room for so many `rows`, and for so many bytes of their values.
    pub(crate) fn new(kind: &Kind, rows: usize, bytes: usize) -> io::Result<Self> {
        let data_type = kind.data_type()?;
        let is_text = data_type == Some(DataType::Utf8);
        let mut offsets = Vec::with_capacity(if is_text { rows + 1 } else { 0 });
        offsets.extend(is_text.then_some(0));
        let bytes = match data_type.as_ref().and_then(Number::of) {
            Some(number) => rows * number.width,
            None if is_text => bytes.saturating_sub(4 * rows),
            None => 0,
        };
        Ok(Self {
            data_type,
            rows: 0,
            nulls: NullBufferBuilder::new(rows),
            values: MutableBuffer::with_capacity(bytes),
            flags: BooleanBufferBuilder::new(0),
            offsets,
            streams: Vec::new(),
            ordinals: Vec::new(),
        })
    }

    /// Adds a block of so many `rows`. Its bytes must be a copy that has passed its checksum.
    pub(crate) fn add(&mut self, block: &[u8], rows: usize) -> io::Result<()> {
        let mut block = Decoder(block);
        let Some(data_type) = &self.data_type else {
            self.streams.push(stream(&mut block)?);
            return Ok(());
        };
        self.rows += rows;
        match block.word()? {
            0 => self.nulls.append_n_non_nulls(rows),
            _ => self.nulls.append_buffer(&NullBuffer::new(bits(&mut block, rows)?)),
        }
        self.ordinals.resize(rows, 0);
        if let Some(number) = Number::of(data_type) {
            block.numbers(number, &mut self.ordinals)?;
            number.append(&self.ordinals, &mut self.values);
        } else if *data_type == DataType::Boolean {
            self.flags.append_buffer(&bits(&mut block, rows)?);
        } else if *data_type == DataType::Utf8 {
            block.integers(&mut self.ordinals)?;
            let (start, mut end) = (self.values.len(), self.values.len());
            for &length in &self.ordinals {
                end += length as usize;
                self.offsets.push(end.try_into().map_err(|_| misshapen())?);
            }
            self.values.resize(end, 0);
            block.bytes(&mut self.values[start..])?;
        }
        Ok(())
    }

    /// The same for only some rows of a block.
    pub(crate) fn add_some(&mut self, block: &[u8], picks: Picks<'_>) -> io::Result<()> {
        if picks.rows.len() == picks.count {
            return self.add(block, picks.count);
        }
        let (mut block, rows) = (Decoder(block), picks.rows.len());
        let Some(data_type) = &self.data_type else {
            let places = UInt32Array::from_iter_values(picks.places().map(|place| place as u32));
            let picked = take(&stream(&mut block)?, &places, None);
            self.streams.push(picked.map_err(io::Error::other)?);
            return Ok(());
        };
        self.rows += rows;
        match block.word()? {
            0 => self.nulls.append_n_non_nulls(rows),
            _ => block.pick_bits(picks, |is_valid| self.nulls.append(is_valid))?,
        }
        if let Some(number) = Number::of(data_type) {
            self.ordinals.resize(rows, 0);
            block.pick_numbers(number, picks, &mut self.ordinals)?;
            number.append(&self.ordinals, &mut self.values);
        } else if *data_type == DataType::Boolean {
            block.pick_bits(picks, |flag| self.flags.append(flag))?;
        } else if *data_type == DataType::Utf8 {
            self.ordinals.resize(picks.count, 0);
            block.integers(&mut self.ordinals)?;
            let bytes_of = |lengths: &[u64]| lengths.iter().sum::<u64>() as usize;
            let mut text = vec![0; bytes_of(&self.ordinals)];
            block.bytes(&mut text)?;
            let (mut start, mut passed) = (0, 0);
            for place in picks.places() {
                (start, passed) = (start + bytes_of(&self.ordinals[passed..place]), place);
                self.values.extend_from_slice(&text[start..][..self.ordinals[place] as usize]);
                self.offsets.push(self.values.len().try_into().map_err(|_| misshapen())?);
            }
        }
        Ok(())
    }

    pub(crate) fn finish(mut self) -> io::Result<ArrayRef> {
        let Some(data_type) = self.data_type else {
            let parts = Vec::from_iter(self.streams.iter().map(AsRef::as_ref));
            return concat(&parts).map_err(io::Error::other);
        };
        let buffers = match data_type {
            DataType::Null => Vec::new(),
            DataType::Boolean => vec![self.flags.finish().into_inner()],
            DataType::Utf8 => vec![Buffer::from_vec(self.offsets), self.values.into()],
            _ => vec![self.values.into()],
        };
        array_of(data_type, self.rows, buffers, self.nulls.finish())
    }
}

fn stream(block: &mut Decoder) -> io::Result<ArrayRef> {
    let mut stream = MutableBuffer::from_len_zeroed(block.word()? as usize);
    block.bytes(&mut stream)?;
    read_stream(stream.into())
}

fn bits(block: &mut Decoder, count: usize) -> io::Result<BooleanBuffer> {
    let mut bytes = vec![0; count.div_ceil(8)];
    block.bytes(&mut bytes)?;
    Ok(BooleanBuffer::new(Buffer::from_vec(bytes), 0, count))
}
