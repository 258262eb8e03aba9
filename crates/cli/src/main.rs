//! The `skyweave` command as a program of its own. A wheel runs the same library from Python.

#[global_allocator]
static ALLOCATOR: skyweave_cli::Allocator = skyweave_cli::ALLOCATOR;

fn main() {
    skyweave_cli::run(std::env::args_os().collect())
}
