//! `skyweave._native`: the Rust client, as the Python package calls it, and the command.
//!
//! The package checks and converts arguments, so only plain values and Arrow data arrive here.
//! Nothing waits while it holds the GIL.

mod answer;
mod avro;
mod batch;
mod call;
mod command;
mod first_uses;
mod grid;
mod history;
mod outbox;
mod receipt;
mod region;
mod sky;
mod table;

#[global_allocator]
static ALLOCATOR: skyweave_cli::Allocator = skyweave_cli::ALLOCATOR;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        answer::{Answer, Rows},
        avro::read_avro,
        command::run_command,
        first_uses::make_first_uses,
        grid::cells_of_grid,
        history::Following,
        outbox::Outbox,
        receipt::Unread,
        region::{Region, arcsec_up_to_degrees},
        sky::{Outgoing, Sky},
        table::{Feed, Table, check_lakes, frame_marks, noted_angles, position_columns},
    };

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");
}
