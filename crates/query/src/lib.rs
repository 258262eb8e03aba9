//! Queries, their plans, and the bounded units that answer them.
//!
//! A [`Query`] is bound to its catalogs' columns as a [`Task`]. A [`Plan`] divides the task into
//! [`Unit`]s, each of which names every segment that it must read. Wherever those segments are,
//! [`Task::answer`] turns a unit into a [`Piece`] of the answer, and [`schedule`] sees to it that
//! every unit is answered once. A [`Backlog`] says which node answers which.

mod answer;
mod backlog;
mod calendar;
mod canonical;
mod carried;
mod casts;
mod choices;
mod coercion;
mod components;
mod constants;
mod declared_times;
mod density;
mod durations;
mod effort;
mod failure;
mod fields;
mod filter;
mod fractions;
mod functions;
mod grammar;
mod groups;
mod guarding;
mod ids;
mod intervals;
mod look_up;
mod meeting;
mod mistakes;
mod mixed;
mod moments;
mod motion;
mod motion_marks;
mod nans;
mod narrow_floats;
mod numbered;
mod numbers;
mod old_receipts;
mod outer;
mod pace;
mod parts;
mod plan;
mod portion;
mod precision;
mod pushdown;
mod query;
mod question;
mod radii;
mod reach;
mod region_rows;
mod schedule;
mod screen;
mod separately;
mod sieve;
mod sort_keys;
mod spread;
mod tail;
mod task;
mod task_cache;
mod terms;
mod times;
mod unit;
mod units;
mod unlimited;
pub mod walk;
mod whole;
mod widened;
mod within;
mod xor;

pub use answer::PIECE_BYTES;
pub use backlog::{Assignment, Backlog};
pub use canonical::{as_written, comparable};
pub use carried::{Carried, MOST_SPREAD_BYTES};
pub use casts::FullTypes;
pub use choices::{is_short_constant, with_its_digits, would_be_rounded};
pub use coercion::{
    coerce, coerce_with, give_comparable_types, take_constants_for_dates, types_to_compare_in,
    types_to_mix_in, unpacked,
};
pub use constants::{
    FIRST_ROUNDED, NAMED, keep_written_digits, plain_digits, untype_compared_decimals,
};
pub use declared_times::{keep_declared, sort_by_time};
pub use durations::any_abs;
pub use effort::Efforts;
pub use failure::{broke, carry, explain};
pub use fractions::as_in_conditions;
pub use functions::{Positions, SkyFunction};
pub use grammar::check_comment_ends;
pub use groups::{Chains, Grouping, Round};
pub use look_up::keep_among;
pub use mixed::{check_is_no_mixture, check_orders_no_mixture};
pub use moments::aggregates;
pub use motion::implied_epoch;
pub use motion_marks::unusual_motions;
pub use narrow_floats::keep_precision;
pub use numbered::WithObjectIds;
pub use numbers::{NumberFunction, WIDE_KEY, exactly};
pub use pace::execute_paced;
pub use plan::Plan;
pub use portion::Portion;
pub use precision::compare_in_full;
pub use pushdown::{Pushdown, Stage, Test, relabel, session_config};
pub use query::{Join, Query, Source};
pub use question::{Language, Question, Statement};
pub use region_rows::{MOST_SET_BYTES, add_regions, rows_of_region};
pub use schedule::schedule;
pub use skyweave_ledger::{AtEpoch, Condition, Find, Keep, Side, Uncertainty};
pub use sort_keys::needs_sort_key;
pub use tail::Need;
pub use task::{Binding, Output, Task};
pub use task_cache::TaskCache;
pub use times::is_whole_day;
pub use unit::{
    Hiding, Merged, Piece, Segments, Shown, Slice, Unit, Usage, slices_of, units_in_a_turn,
};
pub use units::{Units, is_unitless, keeps_unit, operator_of};
pub use whole::{is_long, round_exactly};
pub use within::Lookup;
