//! The second matcher, against cases whose answers are known.

mod answers;
mod check;
mod geometry;
mod groups;
