//! The options that say how a file's rows move, and how well their positions are known.

use skyweave_client::DeclaredMotion;
use skyweave_error::Result;

/// Defines the five options with a prefix, and with these lines of help.
macro_rules! astrometry_options {
    ($name:ident, $prefix:literal, $($field:ident $long:literal $value:literal $help:expr;)+) => {
        #[derive(clap::Args)]
        pub(super) struct $name {
            $(
                #[arg(id = concat!($prefix, $long), long = concat!($prefix, $long), help = $help)]
                #[arg(value_name = $value, allow_hyphen_values = true)]
                $field: Option<String>,
            )+
        }

        impl $name {
            pub(super) fn is_given(&self) -> bool {
                $(self.$field.is_some())||+
            }

            /// Adds these to what has been `declared`, in place of any that it has already.
            pub(super) fn add_to(&self, declared: &mut DeclaredMotion) -> Result<()> {
                $(if let Some(text) = &self.$field {
                    let values = text.split(',').flat_map(str::parse).collect();
                    declared.declare(stringify!($field), values)?;
                })+
                Ok(())
            }
        }
    };
    ($name:ident, $prefix:literal, $side:literal) => {
        astrometry_options! { $name, $prefix,
            epoch "epoch" "YEAR" concat!("As --epoch, for ", $side, " only");
            pm "pm" "EAST,NORTH" concat!("As --pm, for ", $side, " only");
            error "error" "ERROR" concat!("As --error, for ", $side, " only");
            ellipse "ellipse" "A,B,ANGLE" concat!("As --ellipse, for ", $side, " only");
            pm_error "pm-error" "EAST,NORTH" concat!("As --pm-error, for ", $side, " only");
        }
    };
}

astrometry_options! { AstrometryOptions, "",
    epoch "epoch" "YEAR" "The epoch of the positions in Julian years, as a number or a column";
    pm "pm" "EAST,NORTH" "The columns of proper motion, in mas/yr unless they have a unit. EAST includes cos(dec)";
    error "error" "ERROR" "The error of the positions in arcseconds: one number or column, or EAST,NORTH[,CORRELATION]";
    ellipse "ellipse" "A,B,ANGLE" "The same as an ellipse: its semi-axes, and its angle in degrees from north through east";
    pm_error "pm-error" "EAST,NORTH" "The error of the proper motion in mas/yr, as numbers or columns";
}
astrometry_options! { LeftAstrometryOptions, "left-", "LEFT" }
astrometry_options! { RightAstrometryOptions, "right-", "RIGHT" }
