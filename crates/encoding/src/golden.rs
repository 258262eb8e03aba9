//! Golden samples, by which tests show that the bytes of an earlier build still mean what they did.
//!
//! A sample is a line with the name of a type, a value as JSON, and that value's bytes in hexadecimal.
//! To add one, leave the bytes out, and its test will print them. A released line is never changed.

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::{from_bytes, to_bytes};

type Problem = Box<dyn std::error::Error>;

/// One line of a file of samples.
pub struct Sample<'a> {
    /// What the test calls its type.
    pub kind: &'a str,
    line: usize,
    json: &'a str,
    hex: &'a str,
}

/// The samples in `text`. Empty lines, and those that begin with `#`, are passed over.
pub fn samples(text: &str) -> impl Iterator<Item = Sample<'_>> {
    let lines = text.lines().zip(1..).filter(|(text, _)| !text.starts_with('#'));
    lines.filter_map(|(text, line)| text.split_once(' ').zip(Some(line))).map(
        |((kind, rest), line)| {
            let is_hex =
                |(_, hex): &(&str, &str)| hex.bytes().all(|digit| digit.is_ascii_hexdigit());
            let (json, hex) = rest.rsplit_once(' ').filter(is_hex).unwrap_or((rest, ""));
            Sample { kind, line, json, hex }
        },
    )
}

impl Sample<'_> {
    /// Its value as today's code reads its bytes, or why that is not the value that was written.
    pub fn read<T: Serialize + DeserializeOwned>(&self) -> Result<T, String> {
        self.compare().map_err(|problem| format!("line {}: {problem}", self.line))
    }

    /// Its bytes. If its line has none, the failure gives `today`'s.
    pub fn bytes(
        &self,
        today: impl FnOnce() -> Result<Vec<u8>, Problem>,
    ) -> Result<Vec<u8>, Problem> {
        if self.hex.is_empty() {
            let hex = String::from_iter(today()?.iter().map(|byte| format!("{byte:02x}")));
            return Err(format!("end its line with {hex}").into());
        }
        let byte = |digits| Ok(u8::from_str_radix(str::from_utf8(digits)?, 16)?);
        self.hex.as_bytes().chunks(2).map(byte).collect()
    }

    fn compare<T: Serialize + DeserializeOwned>(&self) -> Result<T, Problem> {
        let bytes = self.bytes(|| Ok(to_bytes(&serde_json::from_str::<T>(self.json)?)?))?;
        let value: T = from_bytes(&bytes)?;
        let today = serde_json::to_string(&value)?;
        if !is_within(&serde_json::from_str(self.json)?, &serde_json::from_str(&today)?) {
            return Err(format!("its bytes now mean {today}").into());
        }
        Ok(value)
    }
}

/// The variants of the enum `T` that no sample in `text` has, at any depth.
pub fn variants_without_samples<T: DeserializeOwned>(text: &str) -> Vec<String> {
    // The refusal of an unknown variant lists all the known ones, each between backquotes.
    let refusal = serde_json::from_str::<T>(r#""?""#).err().map(|error| error.to_string());
    let names = refusal.iter().flat_map(|refusal| refusal.split('`').skip(3).step_by(2));
    names.filter(|name| !text.contains(&format!("\"{name}\""))).map(String::from).collect()
}

/// Whether `today` is the `golden` value, with nothing but fields added.
fn is_within(golden: &Value, today: &Value) -> bool {
    match (golden, today) {
        (Value::Object(golden), Value::Object(today)) => {
            golden.iter().all(|(name, of)| today.get(name).is_some_and(|now| is_within(of, now)))
        }
        (Value::Array(golden), Value::Array(today))
            if golden.len() <= today.len()
                && golden.iter().zip(today).all(|(of, now)| is_within(of, now)) =>
        {
            true
        }
        // A variant's only field may have become its first.
        (_, Value::Array(today)) if today.len() > 1 => is_within(golden, &today[0]),
        _ => golden == today,
    }
}
