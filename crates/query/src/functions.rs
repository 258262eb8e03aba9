//! The sky's functions in SQL. They use the tests that matches and searches use, bit for bit.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Float64Array, Int64Array};
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::common::{Result as SqlResult, ScalarValue, plan_err};
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use skyweave_error::{Error, Result, invalid};
use skyweave_sky::{Angle, Cell, Position, Region};

use crate::carry;

/// Checking a polygon takes time in the square of its vertices, which is too long to do for each row.
const MOST_VARYING_ARGUMENTS: usize = 32;

/// A function of positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SkyFunction {
    /// The separation of two positions, in arcseconds.
    SeparationArcsec,
    /// The same in degrees.
    Distance,
    /// Whether a position is in a cone.
    InCone,
    /// Whether it is in a box of RA and declination.
    InBox,
    /// Whether it is in a polygon.
    InPolygon,
    /// Whether it is in a coverage map.
    InMoc,
    /// The NESTED index of its cell of some order.
    Healpix,
}

impl SkyFunction {
    const USAGES: [(Self, &str); 7] = [
        (Self::SeparationArcsec, "separation_arcsec(ra1, dec1, ra2, dec2)"),
        (Self::Distance, "distance(ra1, dec1, ra2, dec2)"),
        (Self::InCone, "in_cone(ra, dec, ra0, dec0, radius_deg)"),
        (Self::InBox, "in_box(ra, dec, ra_from, ra_to, dec_from, dec_to)"),
        (Self::InPolygon, "in_polygon(ra, dec, ra1, dec1, ra2, dec2, ra3, dec3, ...)"),
        (Self::InMoc, "in_moc(ra, dec, '3/10-12')"),
        (Self::Healpix, "healpix(order, ra, dec)"),
    ];

    /// Every one, as DataFusion takes them.
    pub fn all() -> impl Iterator<Item = Arc<ScalarUDF>> {
        Self::USAGES.into_iter().map(|(function, _)| {
            let signature = Signature::user_defined(Volatility::Immutable);
            Arc::new(ScalarUDF::new_from_impl(Callable { function, signature }))
        })
    }

    /// Which one `function` is, if any.
    pub fn of(function: &ScalarUDF) -> Option<Self> {
        function.inner().downcast_ref::<Callable>().map(|callable| callable.function)
    }

    /// The region that the arguments after a position describe, unless one of them is null.
    pub fn region(self, arguments: &[ScalarValue]) -> Result<Option<Region>> {
        if let (Self::InMoc, [text]) = (self, arguments) {
            return text.try_as_str().flatten().map(Region::moc_from_text).transpose();
        }
        let number = |argument: &ScalarValue| match *argument {
            ScalarValue::Float64(number) => number.filter(|number| !number.is_nan()),
            _ => None,
        };
        let Some(numbers) = arguments.iter().map(number).collect::<Option<Vec<_>>>() else {
            return Ok(None);
        };
        let region = match (self, &numbers[..]) {
            (Self::InCone, &[ra, dec, radius]) => {
                Region::cone(Position::new(ra, dec)?, Angle::up_to_degrees(radius))
            }
            (Self::InBox, &[west, east, south, north]) => {
                Region::rectangle([west, east], [south, north])
            }
            (Self::InPolygon, _) => {
                let vertices =
                    numbers.as_chunks().0.iter().map(|&[ra, dec]| Position::new(ra, dec));
                Region::polygon(&vertices.collect::<Result<Vec<_>>>()?)
            }
            _ => return Ok(None),
        };
        region.map(Some)
    }

    fn usage(self) -> &'static str {
        Self::USAGES[self as usize].1
    }

    fn evaluate(self, arguments: &[ColumnarValue], rows: usize) -> Result<ArrayRef> {
        let array = |argument: usize| arguments[argument].to_array(rows).map_err(crate::explain);
        let positions =
            |first: usize| Ok::<_, Error>(Positions::new(&array(first)?, &array(first + 1)?));
        Ok(match self {
            Self::SeparationArcsec | Self::Distance => {
                let (one, other) = (positions(0)?, positions(2)?);
                let unit = if self == Self::Distance { Angle::degrees } else { Angle::arcsec };
                let measure = |row| {
                    Ok(one
                        .at(row)?
                        .zip(other.at(row)?)
                        .map(|(one, other)| unit(one.separation(other))))
                };
                Arc::new((0..rows).map(measure).collect::<Result<Float64Array>>()?)
            }
            Self::Healpix => {
                let (orders, positions) = (array(0)?, positions(1)?);
                let index = |(row, order): (usize, Option<i64>)| match order.zip(positions.at(row)?)
                {
                    Some((order @ 0..=29, position)) => {
                        Ok(Some(Cell::containing(position.key(), order as u8).index() as i64))
                    }
                    Some((order, _)) => {
                        Err(invalid!("the order is {order}; give one from 0 to 29"))
                    }
                    None => Ok(None),
                };
                let orders = orders.as_primitive::<Int64Type>().iter().enumerate();
                Arc::new(orders.map(index).collect::<Result<Int64Array>>()?)
            }
            _ => Arc::new(self.select(&positions(0)?, &arguments[2..], rows)?),
        })
    }

    fn select(
        self,
        positions: &Positions,
        shape: &[ColumnarValue],
        rows: usize,
    ) -> Result<BooleanArray> {
        let varies = shape.iter().any(|argument| matches!(argument, ColumnarValue::Array(_)));
        if varies && shape.len() > MOST_VARYING_ARGUMENTS {
            return Err(invalid!(
                "a polygon of so many vertices must be constant; write them as numbers"
            ));
        }
        let mut region = None;
        let is_inside = |row| {
            if varies || row == 0 {
                let value = |argument: &ColumnarValue| match argument {
                    ColumnarValue::Array(array) => ScalarValue::try_from_array(array, row),
                    ColumnarValue::Scalar(value) => Ok(value.clone()),
                };
                let values = shape.iter().map(value).collect::<SqlResult<Vec<_>>>();
                region = self.region(&values.map_err(crate::explain)?)?;
            }
            let both = region.as_ref().zip(positions.at(row)?);
            Ok(both.map(|(region, position)| region.contains(position.key(), position)))
        };
        (0..rows).map(is_inside).collect()
    }
}

/// Columns of RA and declination in degrees, where a null or a NaN is no position.
pub struct Positions([Float64Array; 2]);

impl Positions {
    /// Both columns must be `Float64`.
    pub fn new(ra_deg: &ArrayRef, dec_deg: &ArrayRef) -> Self {
        Self([ra_deg, dec_deg].map(|degrees| degrees.as_primitive::<Float64Type>().clone()))
    }

    /// The position of `row`, if it has one. A declination beyond a pole is an error, and so is
    /// an RA that is over a turn out.
    #[inline]
    pub fn at(&self, row: usize) -> Result<Option<Position>> {
        let Self([ra, dec]) = self;
        if ra.is_null(row) || dec.is_null(row) || ra.value(row).is_nan() || dec.value(row).is_nan()
        {
            return Ok(None);
        }
        Position::of_row(ra.value(row), dec.value(row)).map(Some)
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Callable {
    function: SkyFunction,
    signature: Signature,
}

impl ScalarUDFImpl for Callable {
    fn name(&self) -> &str {
        self.function.usage().split('(').next().unwrap_or_default()
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, given: &[DataType]) -> SqlResult<Vec<DataType>> {
        use DataType::{Float64, Int64, Utf8};
        let wanted = match self.function {
            SkyFunction::SeparationArcsec | SkyFunction::Distance => vec![Float64; 4],
            SkyFunction::InCone => vec![Float64; 5],
            SkyFunction::InBox => vec![Float64; 6],
            SkyFunction::InPolygon => vec![Float64; given.len().max(8).next_multiple_of(2)],
            SkyFunction::InMoc => vec![Float64, Float64, Utf8],
            SkyFunction::Healpix => vec![Int64, Float64, Float64],
        };
        let fits = |(given, wanted): (&DataType, &DataType)| match wanted {
            _ if given.is_null() => true,
            Utf8 => given.is_string(),
            Int64 => given.is_integer(),
            _ => given.is_numeric(),
        };
        if given.len() != wanted.len() || !given.iter().zip(&wanted).all(fits) {
            return plan_err!("write {}", self.function.usage());
        }
        Ok(wanted)
    }

    fn return_type(&self, _: &[DataType]) -> SqlResult<DataType> {
        Ok(match self.function {
            SkyFunction::SeparationArcsec | SkyFunction::Distance => DataType::Float64,
            SkyFunction::Healpix => DataType::Int64,
            _ => DataType::Boolean,
        })
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> SqlResult<ColumnarValue> {
        let values = self.function.evaluate(&call.args, call.number_rows);
        values.map(ColumnarValue::Array).map_err(|error| carry(error.within(self.name())))
    }
}
