//! Finding the columns that hold a table's ids and positions.

use arrow::datatypes::{DataType, Schema};
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, invalid};

use crate::types::{id_type, stored_type};

/// Which columns hold ids and positions. One that is not named is found among the usual names.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ColumnNames {
    /// The column of ids.
    pub id: Option<String>,
    /// The column of right ascension, in degrees.
    pub ra: Option<String>,
    /// The column of declination, in degrees.
    pub dec: Option<String>,
}

impl ColumnNames {
    /// Which of the columns of `schema` hold RA and declination, as far as they can be found.
    pub fn positions(&self, schema: &Schema) -> Vec<usize> {
        [Role::Ra, Role::Dec].into_iter().filter_map(|role| role.find(self, schema)).collect()
    }
}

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
        self.given(names).map_or_else(|| self.guess(schema), |name| schema.index_of(name).ok())
    }

    /// The column with the likeliest of the usual names, whatever its case and underscores.
    fn guess(self, schema: &Schema) -> Option<usize> {
        let usual = match self {
            Self::Id => {
                "id diasourceid sourceid diaobjectid objectid objid oid designation source hip name"
            }
            Self::Ra => "ra radeg raicrs raj2000 coordra alphaj2000 ramean rightascension",
            Self::Dec => {
                "dec decdeg dedeg decicrs deicrs decj2000 dej2000 coorddec deltaj2000 decmean decl declination de"
            }
        };
        let plain = |name: &str| name.replace('_', "").to_lowercase();
        let find =
            |usual: &str| schema.fields().iter().position(|field| plain(field.name()) == usual);
        schema.index_of(self.argument()).ok().or_else(|| usual.split(' ').find_map(find))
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
        let name = self.given(names).unwrap_or(argument);
        invalid!("the table has no column '{name}'; {remedy}{offer}")
    }
}
