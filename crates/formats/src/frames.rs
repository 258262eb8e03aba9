//! The frames that files declare for their positions, and which of them can be taken for ICRS.

use arrow::datatypes::Field;
use skyweave_batch::{EPOCH_OF_FILE, OTHER_FRAME, Remarks, Topic, says_icrs};

/// Parts of the names that FITS and VOTable have for frames that are far from ICRS at any equinox.
const DISTANT: [&str; 6] = ["FK4", "ECL", "GALACTIC", "GAPPT", "GEO_APP", "AZ_EL"];

/// The keywords with which a FITS header declares its frame.
pub(crate) const FRAME_KEYWORDS: [&str; 4] = ["RADESYS", "RADECSYS", "EQUINOX", "EPOCH"];

/// A frame whose positions would be wrong if they were taken for ICRS.
#[derive(Clone, PartialEq)]
pub(crate) struct OtherFrame(String);

impl OtherFrame {
    /// The declared frame, unless it is ICRS or FK5 J2000, which is within 0.1" of ICRS.
    pub(crate) fn new(system: Option<&str>, equinox: Option<&str>) -> Option<Self> {
        let name = system.unwrap_or_default().to_uppercase();
        // Some writers give zero for an equinox that they do not know.
        let is_precessed = equinox.and_then(year).is_some_and(|year| year != 2000.0 && year != 0.0);
        // ICRS has no equinox, so whatever is given beside it means nothing.
        let is_other = DISTANT.iter().any(|distant| name.contains(distant))
            || (is_precessed && !name.contains("ICR"));
        let equinox = equinox.map(|equinox| format!("of equinox {equinox:.20}"));
        let words: Vec<_> =
            system.map(|name| format!("{name:.20}")).into_iter().chain(equinox).collect();
        is_other.then(|| Self(words.join(" ")))
    }

    /// The frame of a FITS header, given a way to look up its keywords.
    pub(crate) fn of_keywords(keyword: impl Fn(&str) -> Option<String>) -> Option<Self> {
        let [system, old_system, equinox, epoch] = FRAME_KEYWORDS.map(keyword);
        // EPOCH is the old name of EQUINOX, but newer catalogs use it for when the stars were seen.
        let old_equinox = epoch.filter(|epoch| year(epoch) == Some(1950.0));
        Self::new(system.or(old_system).as_deref(), equinox.or(old_equinox).as_deref())
    }

    /// The frame that a column has been marked with.
    pub(crate) fn of_field(field: &Field) -> Option<Self> {
        field.metadata().get(OTHER_FRAME).cloned().map(Self)
    }

    /// Its system and the year of its equinox, as far as they were declared.
    pub(crate) fn parts(&self) -> (Option<&str>, Option<f64>) {
        let (system, equinox) = self.0.split_once("of equinox").unwrap_or((&self.0, ""));
        let system = Some(system.trim()).filter(|system| !system.is_empty());
        (system, year(equinox).filter(|year| (0.0..1e6).contains(year)))
    }

    /// Whether this may be the frame that a column's labels imply, such as `galactic` or `of equinox 1950`.
    pub(crate) fn may_be(&self, implied: &str) -> bool {
        let system = |name: &str| {
            ["SUPERGAL", "GAL", "ECL"].iter().position(|word| name.to_uppercase().contains(word))
        };
        let equinoxes = self.parts().1.zip(Self(implied.into()).parts().1);
        system(&self.0) == system(implied) && equinoxes.is_none_or(|(ours, theirs)| ours == theirs)
    }

    /// What a remark about it speaks of.
    pub(crate) fn topic(&self) -> Topic {
        match self.0.to_uppercase() {
            name if name.contains("GAL") => Topic::Galactic,
            name if name.contains("ECL") => Topic::Ecliptic,
            _ => Topic::Equinox,
        }
    }

    /// Marks a column for which this frame was declared.
    pub(crate) fn mark(&self, field: &mut Field) {
        field.metadata_mut().insert(OTHER_FRAME.into(), self.0.clone());
    }

    /// Marks a column of a table for all of which this frame was declared. Any column might be named
    /// as a position, so only one whose name gives its own frame, such as `RAJ2000`, is spared.
    pub(crate) fn mark_by_default(&self, field: &mut Field) {
        if !says_icrs(field.name()) {
            self.mark(field);
        }
    }
}

/// Marks the `number`th column of a table, counting from 1, if FITS keywords declare another frame
/// for it. The column's own keywords overrule the table's.
pub fn mark_frame(keyword: impl Fn(&str) -> Option<String>, number: usize, field: &mut Field) {
    mark_epoch(epoch_of_keywords(&keyword).as_deref(), field);
    let [system, equinox] = ["RADE", "EQUI"].map(|stem| keyword(&format!("{stem}{number}")));
    if system.is_some() || equinox.is_some() {
        OtherFrame::new(system.as_deref(), equinox.as_deref()).inspect(|frame| frame.mark(field));
    } else if let Some(frame) = OtherFrame::of_keywords(keyword) {
        frame.mark_by_default(field);
    }
}

/// What is left open of a table's `remarks` if it declares this `system` and this `equinox`.
pub(crate) fn left_open(remarks: Remarks, system: Option<&str>, equinox: Option<&str>) -> Remarks {
    let system = system.unwrap_or_default().to_uppercase();
    if system.contains("ICR") || system.contains("FK5") {
        remarks.without_frames()
    } else if equinox.and_then(year) == Some(2000.0) {
        remarks.without(Topic::Equinox)
    } else {
        remarks
    }
}

/// The same for a table that has FITS keywords.
pub fn left_open_by_keywords(
    remarks: Remarks,
    keyword: impl Fn(&str) -> Option<String>,
) -> Remarks {
    let [system, old_system, equinox, _epoch] = FRAME_KEYWORDS.map(keyword);
    left_open(remarks, system.or(old_system).as_deref(), equinox.as_deref())
}

/// The epoch that FITS keywords declare. Where it is 1950 or 2000, EPOCH may only be the old name of EQUINOX.
pub(crate) fn epoch_of_keywords(keyword: impl Fn(&str) -> Option<String>) -> Option<String> {
    keyword("EPOCH").filter(|epoch| !matches!(year(epoch), Some(1950.0 | 2000.0)))
}

/// Marks a column with the `epoch` that its file declares for it, if that is a Julian year.
pub(crate) fn mark_epoch(epoch: Option<&str>, field: &mut Field) {
    if let Some(year) = epoch.filter(|epoch| !epoch.trim().starts_with(['B', 'b'])).and_then(year) {
        field.metadata_mut().insert(EPOCH_OF_FILE.into(), year.to_string());
    }
}

/// The year of an equinox such as `B1950`, `J2000.` or `2.0D3`.
fn year(equinox: &str) -> Option<f64> {
    equinox.trim().trim_start_matches(['B', 'J', 'b', 'j']).replace('D', "E").parse().ok()
}
