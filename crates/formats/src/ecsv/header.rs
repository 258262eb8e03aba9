//! The YAML that declares a table's columns.

use std::collections::{HashMap, HashSet};

use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use skyweave_batch::{OTHER_FRAME, Remarks};
use yaml_rust2::parser::{Event, MarkedEventReceiver, Parser};
use yaml_rust2::scanner::{Marker, Scanner, TScalarStyle, Token, TokenType};
use yaml_rust2::{Yaml, YamlLoader};

use crate::frames::{OtherFrame, epoch_of_keywords, left_open_by_keywords};
use crate::packed::{Element, Shape};

const DATATYPES: [(&str, DataType); 13] = [
    ("bool", DataType::Boolean),
    ("int8", DataType::Int8),
    ("int16", DataType::Int16),
    ("int32", DataType::Int32),
    ("int64", DataType::Int64),
    ("uint8", DataType::UInt8),
    ("uint16", DataType::UInt16),
    ("uint32", DataType::UInt32),
    ("uint64", DataType::UInt64),
    ("float32", DataType::Float32),
    ("float64", DataType::Float64),
    ("float16", DataType::Float32),
    ("float128", DataType::Float64),
];

/// The metadata that ECSV has no key of its own for.
const IN_META: [&str; 4] = ["ucd", "utype", "xtype", OTHER_FRAME];

/// The loader calls itself for each level, so a header of any depth could overflow the stack.
const DEEPEST: usize = 64;

/// So many aliases are followed in any header, and one more for each [`LONGEST_ALIASED`] of its length.
const FREE_ALIASES: usize = 64;

/// How many characters an alias may stand for.
const LONGEST_ALIASED: usize = 256;

/// Unicode reserves this for a program's own use.
const HIDDEN_DASH: char = '\u{fdd0}';

#[derive(Clone)]
pub(crate) struct Header {
    pub(crate) fields: Vec<Field>,
    /// Whether each field's values are JSON, as those of a column of Python objects are.
    pub(crate) are_json: Vec<bool>,
    pub(crate) delimiter: u8,
    /// How astropy has spread some of its columns over several of the fields.
    pub(crate) serialized: Yaml,
    /// astropy keeps the keywords of a table that came from FITS, and so its frame.
    pub(crate) frame: Option<OtherFrame>,
    pub(crate) epoch: Option<String>,
    /// What the free text of the table's `meta` speaks of.
    pub(crate) remarks: Remarks,
    pub(crate) is_from_astropy: bool,
}

impl Header {
    /// `None` if `yaml` declares no columns. One of a type that Arrow lacks is text.
    pub(crate) fn parse(yaml: &str) -> Option<Self> {
        let read = |yaml: &str| load(&without_costly_aliases(yaml)?);
        let yaml = with_marks_moved_up(yaml);
        let header = read(&yaml).or_else(|| read(&with_last_dashes_hidden(&yaml)))?;
        let columns = header["datatype"].as_vec()?;
        let fields = columns.iter().map(field).collect::<Option<_>>()?;
        let is_json = |column: &Yaml| column["subtype"].as_str() == Some("json");
        let delimiter = if header["delimiter"].as_str() == Some(",") { b',' } else { b' ' };
        let mut found = maps(&header["meta"]).iter().map(|map| &map["__serialized_columns__"]);
        let serialized = found.find(|entry| !entry.is_badvalue()).cloned();
        let keyword = |key: &str| {
            // astropy puts a keyword in capitals when it writes FITS, so any case means the same.
            let in_map = |map: &Yaml| {
                let is_key =
                    |name: &Yaml| name.as_str().is_some_and(|n| n.eq_ignore_ascii_case(key));
                map.as_hash()?
                    .iter()
                    .find(|(name, _)| is_key(name))
                    .and_then(|(_, value)| text(value).or_else(|| text(&value["value"])))
            };
            // Those of an IPAC table lie one level down.
            let top = maps(&header["meta"]).iter();
            top.clone().chain(top.flat_map(|map| maps(&map["keywords"]))).find_map(in_map)
        };
        Some(Self {
            fields,
            are_json: columns.iter().map(is_json).collect(),
            delimiter,
            serialized: serialized.unwrap_or(Yaml::Null),
            frame: OtherFrame::of_keywords(keyword),
            epoch: epoch_of_keywords(keyword),
            remarks: left_open_by_keywords(remarks_in("", &header["meta"]), keyword),
            is_from_astropy: header["schema"]
                .as_str()
                .is_some_and(|name| name.starts_with("astropy")),
        })
    }

    /// The comments that start a file of `schema` whose fields are separated by commas.
    pub(super) fn print(schema: &Schema) -> String {
        // A JSON string is a YAML one too.
        let pair = |key: &str, text: &str| format!("{key}: {}", serde_json::Value::from(text));
        let mut text = "# %ECSV 1.0\n# ---\n# delimiter: ','\n# datatype:\n".to_owned();
        for field in schema.fields() {
            let kept = |key: &str| Some(pair(key, field.metadata().get(key)?));
            let mut pairs = vec![pair("name", field.name())];
            pairs.extend(match declaration(field.data_type()) {
                Some(array) if field.data_type().is_nested() => {
                    vec![pair("datatype", "string"), pair("subtype", &array)]
                }
                scalar => vec![pair("datatype", scalar.as_deref().unwrap_or("string"))],
            });
            pairs.extend(["unit", "description"].into_iter().filter_map(kept));
            let meta: Vec<_> = IN_META.into_iter().filter_map(kept).collect();
            pairs.extend((!meta.is_empty()).then(|| format!("meta: {{{}}}", meta.join(", "))));
            text += &format!("# - {{{}}}\n", pairs.join(", "));
        }
        text
    }
}

/// Such as `int32` or `float64[2,3]`, unless `data_type` is written as text.
pub(super) fn declaration(data_type: &DataType) -> Option<String> {
    let Shape { element, lengths, varies, .. } = Shape::of(data_type);
    let (name, _) = DATATYPES.iter().find(|(_, known)| *known == element.data_type())?;
    let lengths: Vec<_> = lengths.iter().rev().map(usize::to_string).collect();
    match (varies, lengths.is_empty()) {
        (true, _) if element == Element::BYTE && !data_type.is_nested() => None,
        (true, _) => Some(format!("{name}[null]")),
        (false, true) => Some((*name).to_owned()),
        (false, false) => Some(format!("{name}[{}]", lengths.join(","))),
    }
}

/// The first document of `yaml`, with each whole number as the text that was written.
///
/// astropy writes YAML 1.1, in which `08` and `0o7` are text and need no quotes. The loader reads
/// YAML 1.2, and would make 8 and 7 of them. Nothing that we read from a header is a whole number.
fn load(yaml: &str) -> Option<Yaml> {
    struct Verbatim(YamlLoader);
    impl MarkedEventReceiver for Verbatim {
        fn on_event(&mut self, mut event: Event, mark: Marker) {
            if let Event::Scalar(text, style, ..) = &mut event {
                *text = text.replace(HIDDEN_DASH, "-");
                if Yaml::from_str(text).as_i64().is_some() {
                    *style = TScalarStyle::SingleQuoted;
                }
            }
            self.0.on_event(event, mark);
        }
    }
    let mut loader = Verbatim(YamlLoader::default());
    Parser::new_from_str(yaml).load(&mut loader, true).ok()?;
    loader.0.documents().first().cloned()
}

/// The Gaia archive puts the `|` that starts a text of several lines below its key, and no further
/// in. That is not quite YAML, but astropy reads it. This moves the mark up beside its key.
fn with_marks_moved_up(yaml: &str) -> String {
    let mut mended = String::new();
    for line in yaml.lines() {
        let is_mark = matches!(line.trim(), "|" | "|-" | "|+" | ">" | ">-" | ">+");
        if is_mark && mended.trim_end().ends_with(':') {
            mended.truncate(mended.trim_end().len());
            mended += " ";
        }
        mended.extend([line, "\n"]);
    }
    mended
}

/// The loader refuses a text whose last word is a dash, as in `{description: + or -}`. So it is given
/// another character there, which [`load`] turns back.
fn with_last_dashes_hidden(yaml: &str) -> String {
    let hide =
        |yaml: String, end| yaml.replace(&format!(" -{end}"), &format!(" {HIDDEN_DASH}{end}"));
    "},]".chars().fold(yaml.to_owned(), hide)
}

/// `yaml` without most aliases and anchors, unless it is nested too deep. The loader copies what
/// each stands for, so a few lines of them could fill any memory. Those of short maps in braces
/// are kept, because that is how astropy gives two coordinates one equinox.
fn without_costly_aliases(yaml: &str) -> Option<String> {
    use TokenType as T;
    let (mut characters, mut depth) = (yaml.chars().collect::<Vec<_>>(), 0_usize);
    let (mut short, mut kept, mut anchor) = (HashSet::new(), 0, None);
    let mut costly_anchors = HashMap::new();
    for Token(mark, token) in Scanner::new(yaml.chars()) {
        match token {
            T::Anchor(name) => {
                short.remove(&name);
                costly_anchors.insert(mark.index(), name.chars().count());
                anchor = Some((name, mark.index(), depth));
            }
            T::Alias(name) => {
                anchor = None;
                if short.contains(&name) && kept < FREE_ALIASES + yaml.len() / LONGEST_ALIASED {
                    kept += 1;
                } else {
                    *characters.get_mut(mark.index()).filter(|star| **star == '*')? = '_';
                }
            }
            T::BlockEntry => anchor = None,
            T::BlockSequenceStart
            | T::BlockMappingStart
            | T::FlowSequenceStart
            | T::FlowMappingStart => {
                depth = Some(depth + 1).filter(|&depth| depth <= DEEPEST)?;
            }
            T::BlockEnd | T::FlowSequenceEnd | T::FlowMappingEnd => {
                depth = depth.saturating_sub(1);
                if let Some((name, start, outside)) = anchor.take()
                    && token == T::FlowMappingEnd
                    && depth == outside
                    && mark.index() <= start + LONGEST_ALIASED
                {
                    short.insert(name);
                    costly_anchors.remove(&start);
                }
            }
            _ => {}
        }
    }
    for (start, length) in costly_anchors {
        // The scanner miscounts after a block of text that is not ASCII.
        if let Some(anchor @ ['&', ..]) = characters.get_mut(start..=start + length) {
            anchor.fill(' ');
        }
    }
    Some(characters.into_iter().collect())
}

fn field(column: &Yaml) -> Option<Field> {
    let named =
        |name: &str| DATATYPES.iter().find(|(known, _)| *known == name).map(|(_, to)| to.clone());
    let array = |subtype: &str| {
        let (name, lengths) = subtype.strip_suffix(']')?.split_once('[')?;
        let mut shape = Shape::of(&named(name)?);
        shape.varies = lengths == "null";
        if !shape.varies {
            shape.lengths =
                lengths.rsplit(',').map(|n| n.trim().parse().ok()).collect::<Option<_>>()?;
        }
        shape.is_sound().then(|| shape.data_type())
    };
    let datatype = column["datatype"].as_str()?;
    let data_type =
        named(datatype).or(time_type(datatype)).or_else(|| array(column["subtype"].as_str()?));
    let meta = maps(&column["meta"]);
    let own = ["unit", "description"].map(|key| (key, text(&column[key])));
    let others = IN_META.map(|key| (key, meta.iter().find_map(|map| text(&map[key]))));
    let metadata =
        own.into_iter().chain(others).filter_map(|(key, text)| Some((key.into(), text?)));
    let field = Field::new(text(&column["name"])?, data_type.unwrap_or(DataType::Utf8), true);
    let mut field = field.with_metadata(metadata.collect());
    remarks_in("", &column["meta"]).mark_column(&mut field);
    Some(field)
}

/// What the texts in the `value` of a `key` speak of, however deep they lie.
fn remarks_in(key: &str, value: &Yaml) -> Remarks {
    let mut remarks = Remarks::default();
    match value {
        _ if key == "__serialized_columns__" || IN_META.contains(&key) => {}
        Yaml::Array(items) => items.iter().for_each(|item| remarks.join(&remarks_in(key, item))),
        Yaml::Hash(pairs) => {
            for (inner, value) in pairs {
                // The keyword of an IPAC table has its value one level down.
                let inner = text(inner).filter(|inner| inner != "value");
                remarks.join(&remarks_in(inner.as_deref().unwrap_or(key), value));
            }
        }
        _ => remarks.hear(&format!("{key}: {}", text(value).unwrap_or_default())),
    }
    remarks
}

/// The standard has no times, but astropy declares a NumPy column of them by its own type.
fn time_type(datatype: &str) -> Option<DataType> {
    let unit = match datatype.strip_prefix("datetime64")? {
        "[D]" => return Some(DataType::Date32),
        "[s]" => TimeUnit::Second,
        "[ms]" => TimeUnit::Millisecond,
        "[us]" => TimeUnit::Microsecond,
        "[ns]" => TimeUnit::Nanosecond,
        _ => return None,
    };
    Some(DataType::Timestamp(unit, None))
}

/// An ordered map is a list of maps of one key each. A plain map is given as a list of one.
fn maps(yaml: &Yaml) -> &[Yaml] {
    yaml.as_vec().map_or(std::slice::from_ref(yaml), Vec::as_slice)
}

/// A name or a label, even one that looks like a number.
pub(crate) fn text(yaml: &Yaml) -> Option<String> {
    match yaml {
        Yaml::String(text) | Yaml::Real(text) => Some(text.clone()).filter(|text| !text.is_empty()),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_anchors_and_aliases_of_short_maps_are_left_for_the_loader_to_copy() {
        let left = without_costly_aliases("a: &x [&y [1], &z {k: 1}]\nb: [*x, *y, *z]\n");
        assert_eq!(left.unwrap(), "a:    [   [1], &z {k: 1}]\nb: [_x, _y, *z]\n");
    }
}
