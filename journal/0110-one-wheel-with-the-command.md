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
It was compared with `9d90355` in processor time, on a machine with a load of 60 to 270 on 32 cores. That machine has no counter of
instructions, and valgrind could not run either build. These are the medians and ranges of seven alternating runs, in seconds.

| | `9d90355` | the wheel |
|---|---|---|
| `skyweave --version` | 0.011 (0.009 to 0.028) | **0.042** (0.026 to 0.055) |
| `skyweave match` of 2 million rows with 700,000, at 1" | 0.57 (0.47 to 0.86) | 0.53 (0.42 to 0.72) |
| the same at 60", to CSV | 0.94 (0.74 to 1.20) | 0.92 (0.79 to 1.14) |
| in Python, a load and a match | 0.97 (0.59 to 1.48) | 1.06 (0.71 to 1.33) |
| in Python, 200 small visits | 0.57 (0.47 to 1.03) | 0.62 (0.44 to 0.93) |
| in Python, 200 small SQL queries | 3.6 (2.9 to 4.2) | 4.0 (2.8 to 4.4) |

Only the start is clearly slower, but such ranges could hide a tenth. So live processes took turns at small SQL queries on one core, over 100 times each.
That showed the wheel to be 8 to 12% slower.

**The wrong guess** was that the allocator's counting cost that, since Python had not counted before. A switch that left it off in Python
(`store: count memory only in the command`) gained nothing, and neither did gcc in place of zig. The cause was the measurement: the wheel was
installed on a tmpfs, and the old build on a disk. The switch was taken out again.

| time for a small query, in two runs | on a tmpfs | on a disk |
|---|---|---|
| `9d90355` | 1 | 0.93, 0.92 |
| the wheel | 1.00, 0.99 | not measured |
| the wheel with that switch, and some later fixes to SQL | 1.03, 1.02 | 0.87, 0.84 |

So the wheel is no slower where the two lie side by side. Why a tmpfs is slower was not traced; the size of the pages that hold the code is a guess.
A cluster's processor time was not compared.

## Not done

The tests make the script as pip would, on the module that is already built, since a real wheel is a second build of 77 minutes of processor time.
So only the release workflow would notice a mistake in maturin's settings. Nothing was built for ARM or macOS, and no container image.
