# The README's first example failed after `pip install`

**The problem.** The documents' examples run as tests, but in the developers' environment, which has every package. So we built a wheel, installed it in an empty environment, and followed the pages there.
The README's first example ended with `No module named 'pandas'`, even with the extra `astronomy`. The tutorial also needs pyvo and two catalogs, and told its reader only to run `make build`.

| option | verdict |
|---|---|
| rewrite the examples for pyarrow alone | No. `to_pandas()` and `to_astropy()` are the first things that an astronomer calls, and they would still fail |
| add pandas to the extra | No. `pip install skyweave-*.whl` names no extra, and a shell's pattern does not mix with brackets |
| **require pandas and astropy** | Chosen. They are still imported only when they are used, so `--no-deps` and pyarrow are enough for a server |

The tutorial now gives the one line that installs the rest. A test checks that pip installs whatever the README converts its results to.

## What was seen

Other builds shared the machine's 32 cores throughout.

| | the wheel of `449607da` | a git URL of `828b88f7` |
|---|---|---|
| building it | 8.5 minutes, and 89 of processor time | 5 minutes, and 29 of processor time |
| its size | 68.1 MB, and `try-wheel.sh` passed | 68.2 MB |
| the README and the tutorial | Both print what they show, once the missing packages are added by hand | Both do, with only the tutorial's own line of pip |
| `examples/night.py` | every answer right | the same |
| `examples/lost_rack.py`, which killed the ledger's leader too | 1,000 visits answered rightly, p99 47 ms | the same, p99 32 ms |

To spare a second build of the libraries, the install from git used the wheel's build folder, maturin and zig, without pip's isolation. So it did not try the system's linker.

A new environment, `pip install` with no cache and a match of Hipparcos (VOTable) with Gaia's bright stars (FITS) took 10 s with pyarrow alone, at a load average of 76.
With pandas and astropy, which is the cost of this change, they took 36 s at a load average of 150. The match itself took 0.7 s. The packages came from a nearby mirror.

pip 23.2 refuses `skyweave @ git+file:///path` as an invalid requirement, and takes the bare `git+file:///path`. The manual now gives the bare form.
