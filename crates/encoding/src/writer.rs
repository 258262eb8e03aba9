//! Writing values. All but the frames is left to `postcard`.

use postcard::ser_flavors::Flavor;
use serde::Serialize;
use serde::ser::{self, Serializer};

use crate::{Error, Result, is_framed};

/// The bytes of `value`.
pub fn to_bytes(value: &impl Serialize) -> Result<Vec<u8>> {
    to_extend(value, Vec::new())
}

/// The same, after some other `bytes`.
pub fn to_extend(value: &impl Serialize, bytes: Vec<u8>) -> Result<Vec<u8>> {
    Writer::write(value, bytes, false)
}

/// Bytes to hash, which cannot be read back. They differ for different values of one type, but stay the
/// same when it gains a field, for as long as that is `None`, `false`, zero or empty.
pub fn to_lasting_bytes(value: &impl Serialize) -> Result<Vec<u8>> {
    Writer::write(value, Vec::new(), true)
}

struct Bytes(Vec<u8>);

impl Flavor for Bytes {
    type Output = Vec<u8>;

    #[inline]
    fn try_push(&mut self, byte: u8) -> Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> Result<Vec<u8>> {
        Ok(self.0)
    }
}

/// The flag says whether each frame loses the zeros at its end, which is what such fields are.
struct Writer(postcard::Serializer<Bytes>, bool);

/// The items of a list, a map or a tuple, or the fields of a struct or a variant.
struct Items<'a> {
    writer: &'a mut Writer,
    /// Where they begin, if they are in a frame.
    start: Option<usize>,
}

impl Writer {
    fn write(value: &impl Serialize, bytes: Vec<u8>, trims_frames: bool) -> Result<Vec<u8>> {
        let mut writer = Self(postcard::Serializer { output: Bytes(bytes) }, trims_frames);
        value.serialize(&mut writer).map(|()| writer.0.output.0)
    }

    /// One byte is kept for a frame's length, which nearly always needs no more.
    #[inline]
    fn begin(&mut self, has_frame: bool) -> Result<Items<'_>> {
        let bytes = &mut self.0.output.0;
        let start = has_frame.then(|| {
            bytes.push(0);
            bytes.len()
        });
        Ok(Items { writer: self, start })
    }

    #[inline]
    fn begin_counted(&mut self, count: Option<usize>) -> Result<Items<'_>> {
        count.ok_or(Error::SerializeSeqLengthUnknown)?.serialize(&mut self.0)?;
        self.begin(false)
    }
}

impl Items<'_> {
    #[inline]
    fn add(&mut self, item: &(impl Serialize + ?Sized)) -> Result<()> {
        let before = self.writer.0.output.0.len();
        item.serialize(&mut *self.writer)?;
        // A reader could not tell a field of no bytes from one that is absent. Give it `#[serde(skip)]`.
        if self.start.is_some() && self.writer.0.output.0.len() == before {
            return Err(Error::WontImplement);
        }
        Ok(())
    }

    #[inline]
    fn finish(self) -> Result<()> {
        let (Some(start), bytes) = (self.start, &mut self.writer.0.output.0) else { return Ok(()) };
        while self.writer.1 && bytes.len() > start && bytes.pop_if(|last| *last == 0).is_some() {}
        match bytes.len() - start {
            short @ ..0x80 => bytes[start - 1] = short as u8,
            long => {
                let mut room = [0; 10];
                bytes.splice(
                    start - 1..start,
                    postcard::to_slice(&long, &mut room)?.iter().copied(),
                );
            }
        }
        Ok(())
    }
}

macro_rules! as_postcard_does {
    ($($method:ident($($name:ident: $kind:ty),*))*) => {$(
        #[inline]
        fn $method(self, $($name: $kind),*) -> Result<()> {
            self.0.$method($($name),*)
        }
    )*};
}

type Name = &'static str;

impl<'a> Serializer for &'a mut Writer {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Items<'a>;
    type SerializeMap = Items<'a>;
    type SerializeTuple = Items<'a>;
    type SerializeTupleStruct = Items<'a>;
    type SerializeTupleVariant = Items<'a>;
    type SerializeStruct = Items<'a>;
    type SerializeStructVariant = Items<'a>;

    as_postcard_does! {
        serialize_u8(it: u8) serialize_u16(it: u16) serialize_u32(it: u32) serialize_u64(it: u64)
        serialize_i8(it: i8) serialize_i16(it: i16) serialize_i32(it: i32) serialize_i64(it: i64)
        serialize_u128(it: u128) serialize_i128(it: i128) serialize_f32(it: f32) serialize_f64(it: f64)
        serialize_bool(it: bool) serialize_char(it: char) serialize_str(it: &str) serialize_bytes(it: &[u8])
        serialize_none() serialize_unit() serialize_unit_struct(name: Name)
        serialize_unit_variant(name: Name, index: u32, variant: Name)
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<()> {
        self.0.serialize_bool(true)?;
        value.serialize(self)
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Result<()> {
        value.serialize(self)
    }

    #[inline]
    fn serialize_newtype_variant<T>(self, name: Name, index: u32, _: Name, value: &T) -> Result<()>
    where
        T: Serialize + ?Sized,
    {
        self.0.serialize_u32(index)?;
        let field = self.begin(is_framed(name))?;
        value.serialize(&mut *field.writer)?;
        field.finish()
    }

    #[inline]
    fn serialize_seq(self, count: Option<usize>) -> Result<Items<'a>> {
        self.begin_counted(count)
    }

    #[inline]
    fn serialize_map(self, count: Option<usize>) -> Result<Items<'a>> {
        self.begin_counted(count)
    }

    #[inline]
    fn serialize_tuple(self, _: usize) -> Result<Items<'a>> {
        self.begin(false)
    }

    #[inline]
    fn serialize_tuple_struct(self, name: Name, _: usize) -> Result<Items<'a>> {
        self.begin(is_framed(name))
    }

    #[inline]
    fn serialize_struct(self, name: Name, _: usize) -> Result<Items<'a>> {
        self.begin(is_framed(name))
    }

    #[inline]
    fn serialize_tuple_variant(self, _: Name, index: u32, _: Name, _: usize) -> Result<Items<'a>> {
        self.0.serialize_u32(index)?;
        self.begin(true)
    }

    #[inline]
    fn serialize_struct_variant(self, _: Name, index: u32, _: Name, _: usize) -> Result<Items<'a>> {
        self.0.serialize_u32(index)?;
        self.begin(true)
    }
}

macro_rules! items_as {
    ($($kind:ident: $($method:ident($($name:ty)?)),* $(; $skip:ident)?.)*) => {$(
        impl ser::$kind for Items<'_> {
            type Ok = ();
            type Error = Error;

            $(#[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? item: &T) -> Result<()> {
                self.add(item)
            })*

            // With `skip_serializing_if`, the later fields would lose their places.
            $(fn $skip(&mut self, _: Name) -> Result<()> {
                Err(Error::WontImplement)
            })?

            #[inline]
            fn end(self) -> Result<()> {
                self.finish()
            }
        }
    )*};
}

items_as! {
    SerializeSeq: serialize_element().
    SerializeTuple: serialize_element().
    SerializeMap: serialize_key(), serialize_value().
    SerializeTupleStruct: serialize_field().
    SerializeTupleVariant: serialize_field().
    SerializeStruct: serialize_field(Name); skip_field.
    SerializeStructVariant: serialize_field(Name); skip_field.
}
