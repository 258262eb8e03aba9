//! Checking a batch, sorting it by key and cutting it into segments, a bounded chunk at a time.
//!
//! An [`Intake`] turns each chunk of a sender's rows into a sorted [`Run`]. When all are in, their
//! counts choose the tiling, and [`Cuts`] gathers each cell's rows from all the runs. Every step is
//! a plain function, so that the caller decides what runs where and how much at once.

mod area;
mod audit;
mod beneath;
mod circles;
mod cut;
mod declared;
mod dimensions;
mod doubts;
mod evolve;
mod fingerprint;
mod flush;
mod frames;
mod growth;
mod heading;
mod ids;
mod intake;
mod keyless;
mod labels;
mod layout;
mod log;
mod marks;
mod measures;
mod mixtures;
mod motion_units;
mod names;
mod noted;
mod object_seeds;
mod object_states;
mod objects;
mod parts;
mod placeholders;
mod recut;
mod remarks;
mod roles;
mod run;
mod saved;
mod sort;
mod stated;
mod tombstones;
mod topics;
mod types;
mod units;
mod unpacked;
mod widen;

pub use area::Area;
pub use audit::Audit;
pub use beneath::convertible;
pub use circles::Circles;
pub use cut::{Cut, Cuts, LARGEST_SEGMENT_BYTES, Sharing};
pub use declared::{
    Declared, DeclaredMotion, EPOCH_OF_FILE, OTHER_EPOCH, column_of_epochs, epoch_of_file,
    is_named_as_motion, may_name_a_motion, usual_quantity,
};
pub use dimensions::{
    DEGREE, Dimension, HOUR_SECONDS, MAGNITUDE, METRE, SECOND, YEAR_SECONDS, dimension_of,
    is_known_base,
};
pub use doubts::{
    FILLS_SKY_IN, IN_DEGREES, OTHER_HALF_IN, check_degrees, check_position,
    check_range_is_not_in_doubt, needs_latest_columns, unit_by_range,
};
pub use evolve::{Columns, fit};
pub use fingerprint::{hash_each_row, hash_in_any_order, stored_fingerprint, stored_fingerprints};
pub use flush::{Digest, Flushed};
pub use frames::{OTHER_FRAME, check_frame, check_implied_frame, implied_frame, says_icrs};
pub use growth::Growth;
pub use heading::{check_heading, columns_by_name, heading_bytes, without_nul};
pub use ids::{IdSurvey, row_number_name};
pub use intake::{Chunk, Intake, Purpose};
pub use keyless::{with_keys, without_keys};
pub use labels::without_side;
pub use layout::Joining;
pub use log::{committed_rows, log_of};
pub use marks::{Marks, NO_ANGLE};
pub use measures::{Measures, scale_of, scaled_numbers};
pub use mixtures::{
    LOST_ZEROS, NUMBERS_AND_WORDS, PADDED_TO, SETTLED_TYPE, UNEVEN_NUMBERS, is_numeric_text,
};
pub use motion_units::{in_unit, named_unit, other_units, unit_for, with_doubt_of_survey};
pub use names::{ColumnNames, has_twin_names};
pub use noted::Noted;
pub use object_seeds::{Replaced, Seeding};
pub use object_states::{Object, StoredObjects};
pub use objects::{
    Detections, Settlement, check_candidates, columns_of_rules, new_id_in_use, settle,
};
pub use parts::{check_rows, for_sending, small_parts};
pub use placeholders::{is_label, is_placeholder, is_sure_placeholder, names_an_id};
pub use recut::{OldSegments, Recipe, Recut};
pub use remarks::{
    MAY_BE_IN, RemarkedUnits, Remarks, VALUES_ALLOW, add_marks, bare_doubts, check_remarked_frame,
    describe_doubts, may_be_a_measure,
};
pub use roles::{marked_role, metadata_without_role, with_roles_marked};
pub use run::Run;
pub use saved::{conform, saved_layout};
pub use stated::{Icrs, PositionUnit, SEXAGESIMAL_IN, Stated};
pub use tombstones::{Identified, Sifting, note_hidden, shared_keys, tombstones_for};
pub use topics::Topic;
pub use types::{id_type, stored_type};
pub use units::{
    clashing_units, degrees_per_unit, is_degrees, mas_per_year, unit_of, unrecorded_unit,
};
pub use unpacked::{check_unpacked, fixed_bytes, unpacked_bytes};
pub use widen::{NARROW_FLOATS, PLAIN_VALUE_BYTES, as_layout, as_type};
