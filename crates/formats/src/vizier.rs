//! What VizieR says about the columns of a text table, in the comments above its header.
//!
//! The lines look like these, with tabs between their parts:
//!
//! ```text
//! #Coosys  B1950:  eq_FK4 B1950
//! #Column  RA      (F9.5)  Right ascension  [ucd=pos.eq.ra;meta.main]
//! ```

use std::collections::{HashMap, HashSet};

use arrow::datatypes::Field;
use skyweave_batch::{implied_frame, says_icrs};

use crate::frames::OtherFrame;

/// The frames, UCDs and descriptions in a file's comments.
#[derive(Clone, Default)]
pub(crate) struct Declarations {
    /// Those that cannot be taken for ICRS. Nothing says which columns they are for.
    frames: Vec<OtherFrame>,
    /// The metadata of each column, by its name.
    labels: HashMap<String, Vec<(String, String)>>,
    /// The columns whose format is like `A4`.
    of_characters: HashSet<String>,
}

impl Declarations {
    pub(crate) fn in_comments(comments: &str) -> Self {
        let mut found = Self::default();
        for line in comments.lines() {
            let line = line.trim_start_matches(['\u{feff}', '#', ' ']);
            let Some((keyword, rest)) = line.split_once(['\t', ' ']) else { continue };
            match keyword.trim_end_matches(':').to_lowercase().as_str() {
                "coosys" => found.frames.extend(frame_in(rest)),
                "column" => {
                    found.labels.extend(labels_in(rest));
                    let mut words = rest.split_whitespace();
                    let name = words.next().filter(|_| {
                        words.next().is_some_and(|it| it.starts_with("(A") || it.starts_with("(a"))
                    });
                    found.of_characters.extend(name.map(str::to_owned));
                }
                _ => {}
            }
        }
        found
    }

    /// Whether a `comment` declares a frame or a column, and so is no free remark on the table.
    pub(crate) fn is_one(comment: &str) -> bool {
        ["#Column\t", "#Coosys\t"].iter().any(|start| comment.starts_with(start))
    }

    pub(crate) fn is_of_characters(&self, name: &str) -> bool {
        self.of_characters.contains(name)
    }

    /// Gives each of a file's `fields` what is declared for it.
    pub(crate) fn label(&self, fields: &mut [Field]) {
        for field in fields.iter_mut() {
            let labels = self.labels.get(field.name()).into_iter().flatten().cloned();
            field.metadata_mut().extend(labels);
        }
        if self.frames.is_empty() {
            return;
        }
        // A frame is accounted for if some column says that it is in it, as GLON and RA1950 do.
        let may_be_position = |field: &&Field| {
            field.metadata().get("ucd").is_none_or(|ucd| ucd.to_lowercase().starts_with("pos"))
        };
        let implied: HashSet<_> =
            fields.iter().filter(may_be_position).filter_map(implied_frame).collect();
        let unclaimed = |frame: &&OtherFrame| !implied.iter().any(|name| frame.may_be(name));
        let Some(frame) = self.frames.iter().find(unclaimed) else { return };
        for field in fields {
            // VizieR writes the frame of each column that it has computed in its description.
            if !field.metadata().get("description").is_some_and(|text| says_icrs(text)) {
                frame.mark_by_default(field);
            }
        }
    }
}

/// The frame in `B1950: eq_FK4 B1950`, which is its ID, its system and its equinox.
fn frame_in(line: &str) -> Option<OtherFrame> {
    let mut words = line.split_once(':').map_or(line, |(_, rest)| rest).split_whitespace();
    OtherFrame::new(words.next(), words.next())
}

/// A column's name, with its UCD and its description.
fn labels_in(line: &str) -> Option<(String, Vec<(String, String)>)> {
    let (name, rest) = line.trim_start().split_once(['\t', ' '])?;
    let (_format, rest) = rest.trim_start().strip_prefix('(')?.split_once(')')?;
    let (description, ucd) = rest.rsplit_once("[ucd=").unwrap_or((rest, ""));
    let labels = [("description", description), ("ucd", ucd.split(']').next()?)].into_iter();
    let labels = labels.map(|(key, text)| (key.to_owned(), text.trim().to_owned()));
    Some((name.to_owned(), labels.filter(|(_, text)| !text.is_empty()).collect()))
}
