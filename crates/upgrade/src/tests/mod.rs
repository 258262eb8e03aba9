//! Tests of the frozen rules, of what they borrow, and of the steps of an upgrade.

mod borrowed;
mod old_rules;
mod recorded;
mod steps;
