//! Seeded mutations for every target, and each thing that fuzzing has found.

#![cfg(test)]

mod calls;
mod files;
mod mutations;
mod senders;
