# One wheel, with the package and the command

**The problem.** Installing took Debian, Rust and over an hour of processor time, and `pip install` gave no `skyweave` command.
A wheel with both the program and the extension module held the engine twice, and came to 118 MB.

## Options

| | size | why not |
|---|--:|---|
| the program and the module, both stripped | 118 MB | over our limit of 80, and over PyPI's usual 100 |
| a tiny native program that loads the module | not built | the module refers to Python's data symbols, which must be there when it is loaded |
| a third library that both load | not built | Rust has no stable interface between libraries, and the package calls the client all over |
| **a Python script that calls the command inside the module** | **64.9 MB** | chosen |

So `crates/cli` is a library. Its `run` ends the process itself, so Python is never wound up under the engine's threads.
`make build` still leaves a real program, which is a `main` of one line.

## What had to be made the same

- **Starting itself again.** `cluster up`, a member of the ledger and the benchmark's crowd started `current_exe()`, which is now Python.
  They ask `launcher::program::path`, which gives the script. The kernel runs a script in the same process, so each pid that is listed is the real one.
  A lint forbids `current_exe` anywhere else.
- **pyarrow.** Importing `skyweave._native` runs the package's `__init__.py`, which imports pyarrow. So the entry point is a package of its own, which loads the module directly.
- **Ctrl-C.** Python's handler is taken out first. Python already ignores `SIGPIPE`, as Rust does.
- **Closed streams.** A Rust program opens `/dev/null` in place of a closed standard stream, and Python does not. The script does it, or else a message could be written into a store's file.
- **A panic** still ends with 101.
- **The allocator.** Servers need one that counts, and a library has only one.

## Is it slower?

The wheel is the same optimised build, without its symbols, and with zig as the C compiler and linker so that it needs only glibc 2.17.
It was compared with `9d90355` in processor time, on a machine with a load of 60 to 110 on 32 cores. No counter of instructions was available.

NUMBERS

**The wrong guess** was that counting memory would be free in Python, since it is one uncontended atomic addition. Seven alternating runs of
whole programs could not show a cost, for their ranges were 2.9 to 4.2 s and 2.8 to 4.4 s. Two live processes that took turns on one core, 150 times each,
showed that a small SQL query was 8% and 12% slower. Planning is mostly allocation. So the allocator now counts only after the command has asked it to.

## Not done

The tests make the script as pip would, on the module that is already built, since a real wheel is a second build of 77 minutes of processor time.
So only the release workflow would notice a mistake in maturin's settings. Nothing was built for ARM or macOS, and no container image.
