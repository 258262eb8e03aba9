//! How much of a store a query reads.

#![cfg(test)]

mod blocks;
mod wide;
