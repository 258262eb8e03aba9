//! Statements in SQL, row for row against DataFusion alone, and those that must be refused.
#![cfg(test)]

mod adql;
mod answers;
mod cases;
mod hostile;
mod tables;
