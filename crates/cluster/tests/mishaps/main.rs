//! What a gateway does when a commit fails half-way, a client stalls, or a load is overtaken.

#![cfg(test)]

mod doubt;
mod loads;
mod site;
mod stalls;
