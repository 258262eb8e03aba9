//! The options by which a batch asks for objects.

use std::sync::Arc;

use skyweave_client::{Association, ObjectOptions, ObjectRules, Placing, Radius};

use super::values;

/// How the rows are to get their objects.
#[derive(clap::Args)]
#[command(next_help_heading = "Objects")]
pub(crate) struct AssociationOptions {
    /// Give each row a lasting object_id: that of an object within RADIUS, or else a new one
    #[arg(long, value_name = "RADIUS", value_parser = values::radius)]
    associate: Option<Radius>,
    /// Where an object is: at the 'mean' of its detections, or at the 'first'. With this or any of
    /// the next three, objects count their detections, and the default is 'mean'
    #[arg(long, value_name = "WHERE", value_parser = ["mean", "first"], requires = "associate")]
    position: Option<String>,
    /// A new object takes its id from this column of the row that founds it
    #[arg(long, value_name = "COLUMN", requires = "associate")]
    new_id: Option<String>,
    /// Only a row that meets this condition may found an object
    #[arg(long, value_name = "SQL", requires = "associate")]
    found_where: Option<String>,
    /// An object's first_time and last_time are the least and the greatest values of this column
    #[arg(long, value_name = "COLUMN", requires = "associate")]
    time: Option<String>,
}

impl AssociationOptions {
    /// What they ask for, if anything.
    pub(crate) fn asked(&self) -> skyweave_error::Result<Option<Association>> {
        let [position, new_id, found_where, time] =
            [&self.position, &self.new_id, &self.found_where, &self.time].map(Clone::clone);
        let is_plain = [&position, &new_id, &found_where, &time].iter().all(|it| it.is_none());
        let position = position.map_or(Ok(Placing::Mean), |word| word.parse())?;
        let rules = Arc::new(ObjectRules { position, new_id, time });
        let options = (!is_plain).then(|| Arc::new(ObjectOptions { rules, found_where }));
        Ok(self.associate.map(|radius| Association { radius, options }))
    }
}
