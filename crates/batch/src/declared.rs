//! Finding the columns that have a table's epochs, proper motions and errors.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::str::FromStr;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Layout, Motion};
use skyweave_sky::{Quantity, YEARS};

use crate::measures::{check_value, scale_of};
use crate::roles::{MARKED_QUANTITIES, marked_role};

/// A reader puts under this key of a column's metadata the Julian year that its file declares for it.
pub const EPOCH_OF_FILE: &str = "epoch_of_file";

/// The same is stored under this key for a second position, whose epoch is not that of the catalog's own.
pub const OTHER_EPOCH: &str = "other_epoch";

/// Where a value of each row comes from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Declared {
    /// This column.
    Column(String),
    /// It is this number for every row, and is stored in a new column.
    Number(f64),
}

impl FromStr for Declared {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(text.trim().parse().map_or_else(|_| Self::Column(text.trim().into()), Self::Number))
    }
}

/// The argument that declares a quantity, and the column and the unit that store it if it is one number.
pub(crate) fn names_of(quantity: Quantity) -> [&'static str; 3] {
    match quantity {
        Quantity::Epoch => ["epoch", "epoch_jyear", "yr"],
        Quantity::PmEast => ["pm", "pmra_mas_yr", "mas/yr"],
        Quantity::PmNorth => ["pm", "pmdec_mas_yr", "mas/yr"],
        Quantity::Error => ["error", "error_arcsec", "arcsec"],
        Quantity::ErrorEast => ["error", "error_east_arcsec", "arcsec"],
        Quantity::ErrorNorth => ["error", "error_north_arcsec", "arcsec"],
        Quantity::Correlation => ["error", "error_correlation", ""],
        Quantity::Major => ["ellipse", "error_major_arcsec", "arcsec"],
        Quantity::Minor => ["ellipse", "error_minor_arcsec", "arcsec"],
        Quantity::Direction => ["ellipse", "error_angle_deg", "deg"],
        Quantity::PmErrorEast => ["pm_error", "pmra_error_mas_yr", "mas/yr"],
        Quantity::PmErrorNorth => ["pm_error", "pmdec_error_mas_yr", "mas/yr"],
    }
}

/// The quantities that need not be declared if a column has one of these names.
const USUAL_NAMES: [(Quantity, &[&str]); 3] = [
    (Quantity::Epoch, &["ref_epoch", "epoch_jyear"]),
    (Quantity::PmEast, &["pmra", "pmra_mas_yr", "pm_ra_cosdec"]),
    (Quantity::PmNorth, &["pmdec", "pmde", "pmdec_mas_yr", "pm_dec"]),
];

/// The quantity that a column of this `name` holds, unless another is declared.
pub fn usual_quantity(name: &str) -> Option<Quantity> {
    let is_among = |usual: &[&str]| usual.iter().any(|usual| usual.eq_ignore_ascii_case(name));
    USUAL_NAMES.into_iter().find(|(_, usual)| is_among(usual)).map(|(quantity, _)| quantity)
}

/// Whether a column of this `name` is taken for an epoch or a proper motion.
pub fn is_named_as_motion(name: &str) -> bool {
    usual_quantity(name).is_some()
}

/// Whether a column of this `name` could well hold a proper motion.
pub fn may_name_a_motion(name: &str) -> bool {
    ["pm", "mu", "motion"].iter().any(|part| name.to_lowercase().contains(part))
}

/// The Julian year that its file declares for a column.
pub fn epoch_of_file(field: &Field) -> Option<f64> {
    field.metadata().get(EPOCH_OF_FILE)?.parse().ok().filter(|year| YEARS.contains(year))
}

/// The column that stores epochs which did not come in a column.
pub fn column_of_epochs() -> Field {
    column_of(Quantity::Epoch)
}

fn column_of(quantity: Quantity) -> Field {
    let [_, name, unit] = names_of(quantity);
    let unit = (!unit.is_empty()).then(|| ("unit".to_owned(), unit.to_owned()));
    Field::new(name, DataType::Float64, true).with_metadata(unit.into_iter().collect())
}

fn is_number(field: &Field) -> bool {
    field.data_type().is_numeric() || field.data_type().is_null()
}

/// Each form that an argument may take, as the quantities that its values are.
const FORMS: [(&str, &[Quantity]); 7] = {
    use Quantity::*;
    [
        ("epoch", &[Epoch]),
        ("pm", &[PmEast, PmNorth]),
        ("error", &[Error]),
        ("error", &[ErrorEast, ErrorNorth]),
        ("error", &[ErrorEast, ErrorNorth, Correlation]),
        ("ellipse", &[Major, Minor, Direction]),
        ("pm_error", &[PmErrorEast, PmErrorNorth]),
    ]
};

/// What a sender says of how the rows of a table move, and of how well their positions are known.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DeclaredMotion(pub(crate) BTreeMap<Quantity, Declared>);

impl DeclaredMotion {
    /// Sets `epoch`, `pm`, `error`, `ellipse` or `pm_error`, in place of any values that it had.
    pub fn declare(&mut self, argument: &str, mut values: Vec<Declared>) -> Result<()> {
        if let ("pm_error", [both]) = (argument, &values[..]) {
            values.push(both.clone());
        }
        let form =
            FORMS.iter().find(|(name, form)| *name == argument && form.len() == values.len());
        let (_, form) = form.ok_or_else(|| misshapen(argument))?;
        self.0.retain(|&quantity, _| names_of(quantity)[0] != argument);
        self.0.extend(form.iter().copied().zip(values));
        Ok(())
    }

    /// The values that are one number for every row of a table with the `given` columns, such as its
    /// file's epoch. Each comes with the name of the column that stores it.
    pub fn numbers(&self, given: &Schema) -> Vec<(&'static str, f64)> {
        let dated = given.fields().iter().find_map(|of| self.with_epoch_of_file(given, of, None));
        let all = dated.as_ref().unwrap_or(self);
        all.0.keys().filter_map(|&of| Some((names_of(of)[1], all.number(of)?))).collect()
    }

    /// Whether `quantity` is declared.
    fn has(&self, quantity: Quantity) -> bool {
        self.0.contains_key(&quantity)
    }

    /// The value of `quantity`, if that is one number for every row.
    fn number(&self, quantity: Quantity) -> Option<f64> {
        if let Some(Declared::Number(number)) = self.0.get(&quantity) {
            Some(*number)
        } else {
            None
        }
    }

    /// The column that each quantity is to be stored in.
    fn names(&self) -> impl Iterator<Item = (Quantity, &str)> {
        self.0.iter().map(|(&quantity, declared)| match declared {
            Declared::Column(name) => (quantity, name.as_str()),
            Declared::Number(_) => (quantity, names_of(quantity)[1]),
        })
    }

    /// The same with the epoch that a file declares for its `ra` column, if the table [lacks one](Self::lacks_epoch).
    pub(crate) fn with_epoch_of_file(
        &self,
        given: &Schema,
        ra: &Field,
        known: Option<&Layout>,
    ) -> Option<Self> {
        let year = epoch_of_file(ra).filter(|_| self.lacks_epoch(given, known))?;
        let all = self.0.clone().into_iter().chain([(Quantity::Epoch, Declared::Number(year))]);
        Some(Self(all.collect()))
    }

    /// Whether a table with the `given` columns has no epoch and needs one. It does if it has motions,
    /// or if it is for a catalog of a `known` layout whose epochs came as numbers.
    pub fn lacks_epoch(&self, given: &Schema, known: Option<&Layout>) -> bool {
        let Ok(usual) = Self::default().find(given) else { return false };
        let is_needed = match known {
            Some(known) => {
                known.motion_names().get(&Quantity::Epoch) == Some(&names_of(Quantity::Epoch)[1])
            }
            None => usual.changes_with_time() || self.is_of_time(),
        };
        is_needed && !usual.has(Quantity::Epoch) && !self.has(Quantity::Epoch)
    }

    /// The columns of `schema` that hold a motion or an error in another unit than the usual one.
    pub fn converted_columns(&self, schema: &Schema) -> Vec<usize> {
        let is_converted = |&column: &usize| {
            let field = schema.field(column);
            let named = self.names().find(|(_, name)| name == field.name());
            let usual = || usual_quantity(field.name()).filter(|&usual| !self.has(usual));
            let quantity = named.map(|(quantity, _)| quantity).or_else(usual);
            quantity
                .is_some_and(|quantity| scale_of(quantity, field).is_ok_and(|scale| scale != 1.0))
        };
        (0..schema.fields().len()).filter(is_converted).collect()
    }

    /// Refuses a table that has both halves of a motion under usual names, but not as numbers.
    pub fn check_none_is_text(schema: &Schema) -> Result<()> {
        let named =
            |half| schema.fields().iter().find(|it| usual_quantity(it.name()) == Some(half));
        let halves = named(Quantity::PmEast).zip(named(Quantity::PmNorth));
        match halves.into_iter().flat_map(<[_; 2]>::from).find(|half| !is_number(half)) {
            Some(half) => Err(invalid!(
                "column '{}' is named as a proper motion, but it does not hold only numbers; \
                 correct its other values or set null to them, and if it is a catalog's, \
                 ingest the rows into a new one",
                half.name()
            )),
            None => Ok(()),
        }
    }

    /// The columns that are to be added to a table with the `given` ones, and the value of each.
    pub(crate) fn constants(&self, given: &Schema) -> Result<(Vec<Field>, Vec<f64>)> {
        let mut constants = Vec::new();
        for &quantity in self.0.keys() {
            let Some(number) = self.number(quantity) else { continue };
            let [argument, name, _] = names_of(quantity);
            check_value(quantity, number)?;
            if given.fields().find(name).is_some() {
                return Err(invalid!(
                    "{argument} is a number, which would be stored as '{name}', but the table has that column; name the column instead"
                ));
            }
            constants.push((column_of(quantity), number));
        }
        Ok(constants.into_iter().unzip())
    }

    /// The columns of a new catalog that are declared here, or else have Gaia's names.
    pub fn find(&self, schema: &Schema) -> Result<Motion> {
        self.find_with_marks(schema, schema)
    }

    /// The same for a `schema` that has lost the marks of the columns that were `given`.
    pub(crate) fn find_with_marks(&self, schema: &Schema, given: &Schema) -> Result<Motion> {
        self.check_forms()?;
        let mut columns = BTreeMap::new();
        for (quantity, usual) in USUAL_NAMES {
            let is_usual = |name: &str| usual.iter().any(|usual| usual.eq_ignore_ascii_case(name));
            let found = schema.fields().iter().position(|it| is_usual(it.name()) && is_number(it));
            columns.extend(found.map(|column| (quantity, column)));
        }
        for (quantity, mark) in MARKED_QUANTITIES {
            let found =
                given.fields().iter().position(|it| marked_role(it) == Some(mark) && is_number(it));
            columns.extend(found.map(|column| (quantity, column)));
        }
        for (quantity, name) in self.names() {
            let [argument, ..] = names_of(quantity);
            let (column, field) = schema.fields().find(name).ok_or_else(|| {
                invalid!("{argument} names '{name}', but the table has no such column; name one that it has, or give a number")
            })?;
            if !is_number(field) {
                let kind = field.data_type();
                return Err(invalid!(
                    "column '{name}' is {kind}; {argument} needs numbers, so convert it"
                ));
            }
            columns.insert(quantity, column);
        }
        let halves = [Quantity::PmEast, Quantity::PmNorth];
        match halves.map(|half| columns.get(&half)) {
            [Some(east), Some(north)] if east == north => {
                return Err(invalid!(
                    "pm names one column twice; name the motion to the east, and then to the north"
                ));
            }
            [Some(_), Some(_)] => {}
            _ => columns.retain(|quantity, _| !halves.contains(quantity)),
        }
        let is_declared = self.is_of_time();
        self.checked(Motion { columns, is_declared, was_always_declared: is_declared }, schema)
    }

    /// A catalog's `layout` once a later batch has said this, which [fits](Self::check_fits) it.
    pub(crate) fn declared_in(&self, layout: Arc<Layout>) -> Result<Arc<Layout>> {
        if layout.motion.is_declared || !self.is_of_time() {
            return Ok(layout);
        }
        let motion = Motion { is_declared: true, ..layout.motion.clone() };
        let motion = self.checked(motion, &layout.schema)?;
        Ok(Arc::new(Layout { motion, ..Layout::clone(&layout) }))
    }

    /// Whether an epoch or a motion is declared.
    pub fn is_of_time(&self) -> bool {
        self.0.keys().any(|quantity| quantity.is_of_time())
    }

    /// Refuses a declared `motion` that has no epoch, or whose columns are in unknown units.
    fn checked(&self, motion: Motion, schema: &Schema) -> Result<Motion> {
        if motion.is_declared && !motion.has(Quantity::Epoch) {
            let argument = if self.has(Quantity::PmEast) { "pm" } else { "pm_error" };
            return Err(invalid!(
                "{argument} is given without an epoch; give the Julian year of the positions as epoch, or name its column"
            ));
        }
        for (&quantity, &column) in motion.columns.iter().filter(|(it, _)| motion.is_checked(**it))
        {
            scale_of(quantity, schema.field(column))?;
        }
        Ok(motion)
    }

    fn check_forms(&self) -> Result<()> {
        let quantities = Vec::from_iter(self.0.keys().copied());
        for given in quantities.chunk_by(|one, other| names_of(*one)[0] == names_of(*other)[0]) {
            if FORMS.iter().all(|(_, form)| *form != given) {
                return Err(misshapen(names_of(given[0])[0]));
            }
        }
        if self.has(Quantity::Major) && (self.has(Quantity::Error) || self.has(Quantity::ErrorEast))
        {
            return Err(invalid!("error and ellipse are both given; give only one of them"));
        }
        Ok(())
    }

    /// Succeeds if this, said of a table with the `given` columns, agrees with the catalog's `layout`.
    pub(crate) fn check_fits(&self, given: &Schema, layout: &Layout) -> Result<()> {
        let known = layout.motion_names();
        if let Some((quantity, name)) = self.names().find(|(it, name)| known.get(it) != Some(name))
        {
            let [argument, ..] = names_of(quantity);
            let kind = |it: &Quantity| (*it == Quantity::Epoch, it.is_of_time(), it.is_of_errors());
            let alike = known.iter().filter(|(other, _)| kind(other) == kind(&quantity));
            return Err(match Vec::from_iter(alike.map(|(_, name)| *name)).join("', '") {
                none if none.is_empty() => invalid!(
                    "{argument} is given, but the catalog was created without it, and it cannot be added later; leave it out, or use a new catalog"
                ),
                known => invalid!(
                    "the catalog has its {argument} in '{known}', and not in '{name}'; give {argument} as its first batch did, or leave it out"
                ),
            });
        }
        // Rows that lack a motion stay where they are, so a batch may leave its columns out.
        let is_needed =
            |it: Quantity| !it.is_of_time() || it == Quantity::Epoch && layout.motion.is_declared;
        match known.iter().find(|(it, name)| is_needed(**it) && given.fields().find(name).is_none())
        {
            Some((&quantity, name)) => Err(invalid!(
                "every batch of this catalog needs an {0}; give {0} as its first batch did, or a column '{name}'",
                names_of(quantity)[0]
            )),
            None => Ok(()),
        }
    }
}

fn misshapen(argument: &str) -> Error {
    let forms = match argument {
        "pm" => "(east, north)",
        "error" => "one value, (east, north) or (east, north, correlation)",
        "ellipse" => "(major, minor, angle)",
        "pm_error" => "one value or (east, north)",
        _ => "one value",
    };
    invalid!(
        "{argument} has too few values or too many; give {forms}, each a column's name or a number"
    )
}
