//! Golden samples, by which tests show that the bytes of an earlier build still mean what they did.
//!
//! A sample is a line with the name of a type, a value as JSON, and that value's bytes in hexadecimal.
//! To add one, leave the bytes out, and its test will print them. A released line is never changed.

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::{from_bytes, to_bytes};

/// One line of a file of samples.
pub struct Sample<'a> {
    /// What the test calls its type.
    pub kind: &'a str,
    json: &'a str,
    hex: &'a str,
}

/// The samples in `text`. Empty lines, and those that begin with `#`, are passed over.
pub fn samples(text: &str) -> impl Iterator<Item = Sample<'_>> {
    let lines = text.lines().filter(|line| !line.starts_with('#'));
    lines.filter_map(|line| line.split_once(' ')).map(|(kind, rest)| {
        let is_hex = |(_, hex): &(&str, &str)| hex.bytes().all(|digit| digit.is_ascii_hexdigit());
        let (json, hex) = rest.rsplit_once(' ').filter(is_hex).unwrap_or((rest, ""));
        Sample { kind, json, hex }
    })
}

impl Sample<'_> {
    /// Its value as today's code reads its bytes, or why that is not the value that was written.
    pub fn read<T: Serialize + DeserializeOwned>(&self) -> Result<T, String> {
        self.compare().map_err(|problem| format!("{} {}: {problem}", self.kind, self.json))
    }

    fn compare<T: Serialize + DeserializeOwned>(&self) -> Result<T, Box<dyn std::error::Error>> {
        if self.hex.is_empty() {
            let bytes = to_bytes(&serde_json::from_str::<T>(self.json)?)?;
            let hex = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
            return Err(format!("end its line with {hex}").into());
        }
        let byte = |digits| {
            Ok::<_, Box<dyn std::error::Error>>(u8::from_str_radix(str::from_utf8(digits)?, 16)?)
        };
        let bytes = self.hex.as_bytes().chunks(2).map(byte).collect::<Result<Vec<_>, _>>()?;
        let value: T = from_bytes(&bytes)?;
        let today = serde_json::to_string(&value)?;
        if !is_within(&serde_json::from_str(self.json)?, &serde_json::from_str(&today)?) {
            return Err(format!("its bytes now mean {today}").into());
        }
        Ok(value)
    }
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
