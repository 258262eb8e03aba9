//! A region of the sky, for the engine and, from the same numbers, for the reference.

use std::path::Path;

use skyweave_client::{Angle, Position, Region};
use skyweave_error::{Result, invalid};
use skyweave_formats::read_moc;
use skyweave_reference as reference;

use super::values;

#[derive(Default, clap::Args)]
#[group(multiple = false)]
#[command(next_help_heading = "Region (in degrees; in a match, it selects left rows only)")]
pub(crate) struct RegionOptions {
    /// A circle
    #[arg(long, value_name = "RA,DEC,RADIUS", allow_hyphen_values = true)]
    #[arg(value_parser = values::degrees::<3>)]
    cone: Option<[f64; 3]>,
    /// A box, which runs eastwards from RA1 to RA2
    #[arg(long = "box", value_name = "RA1,RA2,DEC1,DEC2", allow_hyphen_values = true)]
    #[arg(value_parser = values::degrees::<4>)]
    rectangle: Option<[f64; 4]>,
    /// A polygon with great-circle edges
    #[arg(long, value_name = "RA,DEC,RA,DEC,...", allow_hyphen_values = true)]
    #[arg(value_parser = values::vertices)]
    polygon: Option<Box<[[f64; 2]]>>,
    /// A multi-order coverage map: a FITS file, or text such as '3/10-12 4/200'
    #[arg(long, value_name = "MOC")]
    moc: Option<String>,
}

impl RegionOptions {
    /// The region that a text such as `cone:10,20,1` spells, if it begins with the name of one of these options.
    pub(crate) fn of_text(text: &str) -> Result<Option<Region>> {
        let mut options = Self::default();
        match text.split_once(':') {
            Some(("cone", numbers)) => options.cone = Some(values::degrees(numbers)?),
            Some(("box", numbers)) => options.rectangle = Some(values::degrees(numbers)?),
            Some(("polygon", numbers)) => options.polygon = Some(values::vertices(numbers)?),
            Some(("moc", cells)) => options.moc = Some(cells.into()),
            _ => {}
        }
        options.for_engine()
    }

    pub(crate) fn for_engine(&self) -> Result<Option<Region>> {
        let cone = self.cone.map(|[ra, dec, radius]| {
            Region::cone(Position::new(ra, dec)?, Angle::up_to_degrees(radius))
        });
        let rectangle = (self.rectangle)
            .map(|[west, east, south, north]| Region::rectangle([west, east], [south, north]));
        let polygon = self.polygon.as_ref().map(|vertices| {
            let vertices = vertices.iter().map(|&[ra, dec]| Position::new(ra, dec));
            Region::polygon(&vertices.collect::<Result<Vec<_>>>()?)
        });
        let moc = self.moc.as_deref().map(|given| match Path::new(given) {
            // The text of a MOC has no point in it.
            path if given.contains('.') || path.is_file() => Region::moc(read_moc(path)?),
            _ => Region::moc_from_text(given),
        });
        cone.or(rectangle).or(polygon).or(moc).transpose()
    }

    pub(crate) fn for_reference(&self) -> Result<Option<reference::Region>> {
        if self.moc.is_some() {
            return Err(invalid!(
                "the reference has no pixels, so it cannot check a --moc; \
                 use --cone, --box or --polygon"
            ));
        }
        let cone = self.cone.map(|[ra, dec, radius_deg]| reference::Region::Cone {
            centre_deg: (ra, dec),
            radius_deg,
        });
        let rectangle = self.rectangle.map(|[west, east, south, north]| reference::Region::Box {
            ra_deg: (west, east),
            dec_deg: (south, north),
        });
        let polygon = self.polygon.as_ref().map(|vertices| reference::Region::Polygon {
            vertices_deg: vertices.iter().map(|&vertex| vertex.into()).collect(),
        });
        Ok(cone.or(rectangle).or(polygon))
    }
}
