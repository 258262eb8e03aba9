//! Finding the columns that hold a table's ids and positions.

mod guess;

use arrow::datatypes::{DataType, Field, Schema};
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};

use crate::DeclaredMotion;
use crate::ids::is_row_number;
use crate::labels::{Standing, declared_axis};
use crate::roles::marked_role;
use crate::types::{id_type, stored_type};

/// Which columns hold ids and positions. One that is not named is found by its UCD or its name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ColumnNames {
    /// The column of ids.
    pub id: Option<String>,
    /// The column of right ascension, in degrees.
    pub ra: Option<String>,
    /// The column of declination, in degrees.
    pub dec: Option<String>,
    /// The rows' epoch and proper motion.
    pub motion: DeclaredMotion,
}

impl ColumnNames {
    /// Which of the columns of `schema` hold RA and declination, as far as they can be found.
    pub fn positions(&self, schema: &Schema) -> Vec<usize> {
        [Role::Ra, Role::Dec].into_iter().filter_map(|role| role.find(self, schema)).collect()
    }

    /// The same names, with the position that they lead to in `schema` spelled out.
    pub fn with_position_in(self, schema: &Schema) -> Result<Self> {
        let name = |role: Role| match role.find(&self, schema) {
            Some(column) => Ok(Some(schema.field(column).name().clone())),
            None => Err(role.missing(&self, schema)),
        };
        Ok(Self { ra: name(Role::Ra)?, dec: name(Role::Dec)?, ..self })
    }

    /// The column that a match takes for the ids if none is named, to judge by names and types.
    pub fn guessed_id(&self, schema: &Schema) -> Option<usize> {
        let (all, positions) = (Name::each_in(schema), self.positions(schema));
        let own_numbers = all.iter().position(|name| is_row_number(name.given));
        let may_serve = |column: &usize| {
            id_type(schema.field(*column).data_type()).is_some() && !positions.contains(column)
        };
        Role::Id
            .exported(&all)
            .into_iter()
            .chain(Role::Id.candidates(&all))
            .chain(own_numbers)
            .find(may_serve)
    }
}

/// Whether two columns are named as the halves of a position are, like `TARGET_RA` and `TARGET_DEC`.
pub fn has_twin_names(schema: &Schema) -> bool {
    let may_be_ra = |name: &Name<'_>| AXES.iter().any(|(word, _)| name.plain.contains(word));
    let all = Name::each_in(schema);
    (0..all.len()).any(|ra| may_be_ra(&all[ra]) && Role::Dec.partner(ra, &all).is_some())
}

/// The words for RA and declination in which the two names of one position may differ.
const AXES: [(&str, &str); 7] = [
    ("ra", "dec"),
    ("ra", "decl"),
    ("ra", "declination"),
    ("ra", "de"),
    ("alpha", "delta"),
    ("rightascension", "declination"),
    ("rightascension", "dec"),
];

/// What a column is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Id,
    Ra,
    Dec,
}

impl Role {
    /// The argument that names the column.
    pub(crate) fn argument(self) -> &'static str {
        ["id", "ra", "dec"][self as usize]
    }

    pub(crate) fn given(self, names: &ColumnNames) -> Option<&str> {
        [&names.id, &names.ra, &names.dec][self as usize].as_deref()
    }

    /// The column that `names` gives or, if it gives none, a guess.
    pub(crate) fn find(self, names: &ColumnNames, schema: &Schema) -> Option<usize> {
        if let Some(name) = self.given(names) {
            return schema.index_of(name).ok();
        }
        if self == Self::Id {
            let all = &Name::each_in(schema);
            return self.exported(all).or_else(|| self.candidates(all).first().copied());
        }
        match self.opposite().given(names).and_then(|name| schema.index_of(name).ok()) {
            Some(other) => self.companion(other, &Name::each_in(schema)),
            None => guess::position_in(schema)[usize::from(self == Self::Dec)],
        }
    }

    /// The column that an export has marked as having this role.
    fn exported(self, all: &[Name<'_>]) -> Option<usize> {
        all.iter().position(|name| marked_role(name.field) == Some(self.argument()))
    }

    /// The column whose UCD gives it this role and `standing`, if just one has that.
    fn only_marked(self, standing: Standing, all: &[Name<'_>]) -> Option<usize> {
        let mut marked = (0..all.len()).filter(|&at| all[at].declared == Some((self, standing)));
        marked.next().filter(|_| marked.next().is_none())
    }

    /// The columns that have one of the usual names, whatever its case and underscores, with the
    /// likeliest first.
    fn candidates(self, all: &[Name<'_>]) -> Vec<usize> {
        let usual = match self {
            Self::Id => {
                "id diasourceid sourceid diaobjectid objectid objid oid designation source hip name"
            }
            Self::Ra => "ra radeg raicrs raj2000 coordra alphaj2000 ramean rightascension",
            Self::Dec => {
                "dec decdeg dedeg decicrs deicrs decj2000 dej2000 coorddec deltaj2000 decmean decl declination de"
            }
        };
        let usual: Vec<_> = usual.split(' ').collect();
        let ranked = all.iter().enumerate().filter_map(|(column, name)| {
            let rank = usual.iter().position(|usual| *usual == name.plain)?;
            Some((rank, name.given != self.argument(), column))
        });
        let mut ranked: Vec<_> = ranked.collect();
        ranked.sort_unstable();
        ranked.into_iter().map(|(.., column)| column).collect()
    }

    /// The other half of a position.
    fn opposite(self) -> Self {
        if self == Self::Ra { Self::Dec } else { Self::Ra }
    }

    /// The column in this role that goes with `other`, which holds the other half of the position.
    /// Failing a like name or UCD, it is the only usual one, unless that could belong to another column.
    fn companion(self, other: usize, all: &[Name<'_>]) -> Option<usize> {
        let with_like_ucd = || {
            let (_, standing) = all[other].declared?;
            let is_alone = self.opposite().only_marked(standing, all) == Some(other);
            self.only_marked(standing, all).filter(|_| is_alone)
        };
        self.partner(other, all).or_else(with_like_ucd).or_else(|| {
            let [only] = self.candidates(all)[..] else { return None };
            let rivals = self.opposite().candidates(all);
            rivals.iter().all(|&rival| rival == other).then_some(only)
        })
    }

    /// The column in this role whose name is most like that of `other`, as `DEJ2000` is like `RAJ2000`.
    fn partner(self, other: usize, all: &[Name<'_>]) -> Option<usize> {
        let other = &all[other];
        let ranked = all.iter().enumerate().filter_map(|(column, name)| {
            let (ra, dec) = if self == Self::Ra { (name, other) } else { (other, name) };
            Some((unlikeness(ra, dec)?, column))
        });
        ranked.min().map(|(_, column)| column)
    }

    /// Why [`Role::find`] found nothing. Only free columns of a fitting type are offered.
    pub(crate) fn missing(self, names: &ColumnNames, schema: &Schema) -> Error {
        let argument = self.argument();
        let fits = |given: &DataType| match self {
            Self::Id => id_type(given).is_some(),
            Self::Ra | Self::Dec => stored_type(given).is_some_and(|stored| stored.is_numeric()),
        };
        let taken = [Self::Id, Self::Ra, Self::Dec].map(|role| role.find(names, schema));
        let offered: Vec<_> = (schema.fields().iter().enumerate())
            .filter(|(column, field)| !taken.contains(&Some(*column)) && fits(field.data_type()))
            .map(|(_, field)| field.name().as_str())
            .collect();
        let (remedy, content) = match self {
            Self::Id => ("add one of integers or strings, such as the rows' numbers", "the ids"),
            Self::Ra | Self::Dec => (
                "positions must be ICRS, in decimal degrees, \
                 so convert galactic or sexagesimal ones with astropy's SkyCoord",
                "ICRS degrees",
            ),
        };
        let offer = match offered.join(", ") {
            list if list.is_empty() => list,
            list => format!(". If one of these holds {content}, set {argument} to it: {list}"),
        };
        if let (Self::Ra | Self::Dec, None) = (self, self.given(names))
            && let Some(other) = self.opposite().find(names, schema)
            && !self.candidates(&Name::each_in(schema)).is_empty()
        {
            let other = schema.field(other).name();
            return invalid!(
                "it is not clear which column goes with '{other}' as {argument}; \
                 name both ra and dec{offer}"
            );
        }
        let is_main = |name: &Name<'_>| name.declared == Some((self, Standing::Main));
        if self.given(names).is_none() && Name::each_in(schema).iter().any(is_main) {
            return invalid!(
                "the table's UCDs do not mark one pair of columns as its main position; \
                 name both ra and dec{offer}"
            );
        }
        let name = self.given(names).unwrap_or(argument);
        invalid!("the table has no column '{name}'; {remedy}{offer}")
    }
}

/// A column's name, and the same in lower case without its underscores. That is worked out once,
/// for a name may be compared with thousands of others.
struct Name<'a> {
    given: &'a str,
    plain: String,
    field: &'a Field,
    /// What its UCD makes of it.
    declared: Option<(Role, Standing)>,
}

impl<'a> Name<'a> {
    fn each_in(schema: &'a Schema) -> Vec<Self> {
        let name = |field: &'a Field| {
            let given = field.name().as_str();
            // VizieR has `_RA.icrs`.
            let is_idle = |letter| letter == '_' || (letter == '.' && given.starts_with('_'));
            let plain = given.replace(is_idle, "").to_lowercase();
            Self { given, plain, field, declared: declared_axis(field) }
        };
        schema.fields().iter().map(|field| name(field)).collect()
    }
}

/// How much two names differ in style, if they differ in nothing else but their words for the axes.
fn unlikeness(ra: &Name<'_>, dec: &Name<'_>) -> Option<(bool, bool, usize)> {
    let [(ra, plain_ra), (dec, plain_dec)] = [ra, dec].map(|of| (of.given, of.plain.as_bytes()));
    // VizieR marks the positions that it has computed with a leading underscore.
    if ra.starts_with('_') != dec.starts_with('_') {
        return None;
    }
    let shared = plain_ra.iter().zip(plain_dec).take_while(|(ours, theirs)| ours == theirs).count();
    let spelling = AXES.iter().position(|(ra_word, dec_word)| {
        let rest = plain_ra[shared..].strip_prefix(ra_word.as_bytes());
        rest.is_some() && rest == plain_dec[shared..].strip_prefix(dec_word.as_bytes())
    })?;
    let underscores = |name: &str| name.matches('_').count();
    let has_capitals = |name: &str| name.contains(char::is_uppercase);
    Some((underscores(ra) != underscores(dec), has_capitals(ra) != has_capitals(dec), spelling))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The two columns that are found, or the refusal, given the names for RA and declination.
    fn found(columns: &str, [ra, dec]: [&str; 2]) -> String {
        let fields = columns.split(' ').map(|name| Field::new(name, DataType::Float64, true));
        let schema = Schema::new(fields.collect::<Vec<_>>());
        let [ra, dec] = [ra, dec].map(|name| (!name.is_empty()).then(|| name.to_owned()));
        let names = ColumnNames { ra, dec, ..ColumnNames::default() };
        let find = |role: Role| match role.find(&names, &schema) {
            Some(column) => schema.field(column).name().clone(),
            None => role.missing(&names, &schema).to_string(),
        };
        [Role::Ra, Role::Dec].map(find).join(" ")
    }

    #[test]
    fn ra_and_declination_come_from_one_pair() {
        for (columns, named, expected) in [
            ("ra decl RAJ2000 DEJ2000", ["", ""], "ra decl"),
            ("_RA _DE RA_ICRS DE_ICRS", ["", ""], "_RA _DE"),
            ("RAJ2000 _DEJ2000 _RAJ2000 DEJ2000", ["", ""], "RAJ2000 DEJ2000"),
            ("ra ALPHA_J2000 DELTA_J2000", ["", ""], "ALPHA_J2000 DELTA_J2000"),
            ("ra dec RAJ2000 DEJ2000", ["RAJ2000", ""], "RAJ2000 DEJ2000"),
            ("ra dec gaia_ra gaia_dec", ["", "gaia_dec"], "gaia_ra gaia_dec"),
            ("ra dec RA DEC", ["RA", ""], "RA DEC"),
            ("ra dec_deg", ["", ""], "ra dec_deg"),
            ("moved dec", ["moved", ""], "moved dec"),
        ] {
            assert_eq!(found(columns, named), expected, "{columns}");
        }
    }

    #[test]
    fn half_of_another_pair_is_not_taken() {
        for (columns, named) in [
            ("ra dec RAJ2000 DEJ2000 moved", ["moved", ""]),
            ("ra dec X_WORLD Y_WORLD", ["X_WORLD", ""]),
            ("ra dec X_WORLD Y_WORLD", ["", "Y_WORLD"]),
            ("ra dec DEJ2000", ["", "DEJ2000"]),
            ("ra dec_deg DEJ2000", ["", ""]),
        ] {
            assert!(found(columns, named).contains("name both ra and dec"), "{columns}");
        }
    }
}
