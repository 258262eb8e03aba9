//! A FIELD element, to and from an Arrow field.

use std::collections::HashMap;
use std::io::Read;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::datatypes::{DataType, Field};
use skyweave_error::{Error, Result};

use super::definitions::Definitions;
use super::flawed;
use super::tabledata::parse_integer;
use super::unit::respell;
use super::xml::{Tag, Xml, escape};
use crate::packed::{Element, Packed, Shape};
use crate::text::decode;

/// The attributes that are kept as metadata, under the same names.
const KEPT: [&str; 4] = ["unit", "ucd", "utype", "xtype"];

const LONGEST_NULL_BYTES: usize = 1000;

const DATATYPES: [(&str, Element); 12] = [
    ("boolean", Element::Logical),
    ("unsignedByte", Element::BYTE),
    ("short", Element::signed(2)),
    ("int", Element::signed(4)),
    ("long", Element::signed(8)),
    ("float", Element::Float { bytes: 4 }),
    ("double", Element::Float { bytes: 8 }),
    ("char", Element::Char),
    ("unicodeChar", Element::WideChar),
    ("bit", Element::Logical),
    ("floatComplex", Element::Float { bytes: 4 }),
    ("doubleComplex", Element::Float { bytes: 8 }),
];

/// Some services use these, which the standard lacks.
const UNSIGNED_DATATYPES: [(&str, Element); 3] = [
    ("unsignedShort", Element::Integer { bytes: 2, is_signed: false }),
    ("unsignedInt", Element::Integer { bytes: 4, is_signed: false }),
    ("unsignedLong", Element::Integer { bytes: 8, is_signed: false }),
];

/// A column of a table that is being read.
pub(super) struct Column {
    pub(super) field: Field,
    pub(super) shape: Shape,
    /// Why its values cannot be read, although TABLEDATA lets them be passed over.
    pub(super) flaw: Option<Error>,
    /// Otherwise its cells in TABLEDATA are not looked at, and become nulls.
    pub(super) is_wanted: bool,
    pub(super) is_bits: bool,
    /// A complex number is read as a list of two.
    pub(super) is_complex: bool,
    /// The string that stands for null, in a column of text.
    null_text: Option<String>,
    /// The FIELD's own ID, and the IDs that it and its VALUES refer to.
    pub(super) id: Option<String>,
    pub(super) reference: Option<String>,
    pub(super) values_reference: Option<String>,
}

impl Column {
    /// Reads the FIELD that has just been opened.
    pub(super) fn read(xml: &mut Xml<impl Read>, definitions: &mut Definitions) -> Result<Self> {
        let name = xml.attribute("name").or(xml.attribute("ID"));
        let name = name.ok_or_else(|| flawed("has a FIELD with no name; name it"))?.to_owned();
        let wrong =
            |what| flawed(format_args!("gives `{name:.200}` no sound {what}; mend its FIELD"));
        let mut datatypes = DATATYPES.into_iter().chain(UNSIGNED_DATATYPES);
        let known = datatypes.find(|(known, _)| xml.attribute("datatype") == Some(known));
        let (datatype, element) = known.unwrap_or(("char", Element::Char));
        let is_complex = datatype.ends_with("Complex");
        let shape = shape(element, xml.attribute("arraysize").unwrap_or("1").trim(), is_complex);
        let flaw = known
            .is_none()
            .then(|| wrong("datatype"))
            .or_else(|| shape.is_none().then(|| wrong("arraysize")));
        let shape = shape.filter(|_| flaw.is_none()).unwrap_or_else(|| Shape::of(&DataType::Utf8));
        let kept = |&key: &&str| Some((key.to_owned(), xml.attribute(key)?.to_owned()));
        let mut metadata: HashMap<_, _> = KEPT.iter().filter_map(kept).collect();
        let [id, reference] = ["ID", "ref"].map(|key| xml.attribute(key).map(str::to_owned));
        let [mut null_word, mut values_reference] = [None, None];
        loop {
            match definitions.next(xml)? {
                Tag::Open(b"VALUES") => {
                    null_word = xml.attribute("null").map(str::to_owned);
                    values_reference =
                        xml.attribute("ref").filter(|_| null_word.is_none()).map(str::to_owned);
                }
                Tag::Close(b"DESCRIPTION") => {
                    // Writers wrap and indent it.
                    let text = decode(&xml.text).split_whitespace().collect::<Vec<_>>().join(" ");
                    metadata.insert("description".into(), text);
                }
                Tag::Close(b"FIELD") => break,
                _ => {}
            }
        }
        metadata.retain(|_, value| !value.is_empty());
        let field = Field::new(name, shape.data_type(), true).with_metadata(metadata);
        let is_bits = datatype == "bit";
        let mut column = Self {
            field,
            shape,
            flaw,
            is_wanted: true,
            is_bits,
            is_complex,
            null_text: None,
            id,
            reference,
            values_reference,
        };
        null_word.inspect(|word| column.set_null(word));
        Ok(column)
    }

    /// Makes `word` stand for null.
    pub(super) fn set_null(&mut self, word: &str) {
        if self.shape.is_string() {
            // Many columns may refer to one word, and each keeps a copy.
            self.null_text = (word.len() <= LONGEST_NULL_BYTES).then(|| word.trim_end().to_owned());
        } else {
            self.shape.null = null(word.trim(), self.shape.element);
        }
    }

    /// The `values` that have been read for this column, as an array.
    pub(super) fn unpack(&self, values: Packed) -> Result<ArrayRef> {
        let array = values.unpack(&self.shape)?;
        let Some(word) = &self.null_text else { return Ok(array) };
        let texts = array.as_string::<i32>().iter().map(|text| text.filter(|text| text != word));
        Ok(Arc::new(StringArray::from_iter(texts)))
    }
}

/// Older tables set a number aside even in a column that could hold NaN.
fn null(word: &str, element: Element) -> Option<i128> {
    match element {
        Element::Float { bytes: 4 } => Some(word.parse::<f32>().ok()?.to_bits().into()),
        Element::Float { .. } => Some(word.parse::<f64>().ok()?.to_bits().into()),
        // Hexadecimal gives the bits, so it may be a negative number's.
        _ if word.starts_with("0x") => {
            let bits = parse_integer(word)?.to_be_bytes();
            Some(element.integer(&bits[bits.len() - element.bytes()..]))
        }
        _ => parse_integer(word),
    }
}

fn shape(element: Element, arraysize: &str, is_complex: bool) -> Option<Shape> {
    let varies = arraysize.ends_with('*');
    let mut lengths = arraysize.split('x');
    if varies || (arraysize == "1" && !element.is_text()) {
        lengths.next_back();
    }
    let lengths = is_complex.then_some("2").into_iter().chain(lengths).map(str::parse);
    let lengths = lengths.collect::<Result<_, _>>().ok()?;
    Some(Shape { element, lengths, varies, null: None }).filter(Shape::is_sound)
}

/// The type that a column is written as. A service's lists of its columns must say the same.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Declaration {
    /// Such as `double`.
    pub datatype: &'static str,
    /// Such as `*` or `3x2`.
    pub arraysize: Option<String>,
    /// Such as `timestamp`.
    pub xtype: Option<String>,
    pub(super) shape: Shape,
}

impl Declaration {
    /// An integer that VOTable lacks becomes the next wider, or else a `long`. A decimal becomes
    /// a `double`, and whatever is not numbers or an array of them becomes text.
    pub fn of(field: &Field) -> Self {
        let mut shape = Shape::of(field.data_type());
        let is_list = field.data_type().is_nested();
        shape.element = match shape.element {
            Element::BYTE if !is_list => Element::BYTE,
            // Raw pixels use every value of 16 bits, so an array of those has none to spare for null.
            Element::Integer { bytes: 2, .. } if is_list => Element::signed(4),
            Element::Integer { bytes, is_signed } if bytes == 1 || !is_signed => {
                Element::signed(8.min(2 * bytes))
            }
            other => other,
        };
        // A whole value can be marked as null, but an element of one needs a number set aside.
        shape.null = shape.element.range().next().filter(|_| is_list);
        let lengths = shape.lengths.iter().map(usize::to_string);
        let lengths: Vec<_> = lengths.chain(shape.varies.then(|| "*".to_owned())).collect();
        let is_time = matches!(
            field.data_type(),
            DataType::Timestamp(..) | DataType::Date32 | DataType::Date64
        );
        let datatype = DATATYPES.iter().find(|(_, element)| *element == shape.element);
        Self {
            datatype: datatype.map_or("char", |(name, _)| name),
            arraysize: (!lengths.is_empty()).then(|| lengths.join("x")),
            xtype: is_time
                .then(|| "timestamp".to_owned())
                .or(field.metadata().get("xtype").cloned()),
            shape,
        }
    }

    /// The same, but able to hold any character. What has an `xtype` must stay a `char`.
    pub(super) fn widened(mut self) -> Self {
        if self.shape.element == Element::Char && self.xtype.is_none() {
            (self.datatype, self.shape.element) = ("unicodeChar", Element::WideChar);
        }
        self
    }

    /// The FIELD, which refers to the COOSYS whose ID is `frame`.
    pub(super) fn element(&self, field: &Field, frame: Option<&String>) -> String {
        let mut xml =
            format!("<FIELD name=\"{}\" datatype=\"{}\"", escape(field.name()), self.datatype);
        let unit = field.metadata().get("unit").map(|unit| respell(unit));
        let kept = KEPT.map(|key| match key {
            "unit" => (key, unit.as_ref()),
            "xtype" => (key, self.xtype.as_ref()),
            _ => (key, field.metadata().get(key)),
        });
        for (key, value) in
            [("arraysize", self.arraysize.as_ref()), ("ref", frame)].into_iter().chain(kept)
        {
            if let Some(value) = value.filter(|value| !value.is_empty()) {
                xml += &format!(" {key}=\"{}\"", escape(value));
            }
        }
        xml += ">";
        if let Some(description) = field.metadata().get("description") {
            xml += &format!("<DESCRIPTION>{}</DESCRIPTION>", escape(description));
        }
        if let Some(null) = self.shape.null {
            xml += &format!("<VALUES null=\"{null}\"/>");
        }
        xml + "</FIELD>\n"
    }
}
