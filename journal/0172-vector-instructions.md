# Vector instructions are chosen at run time, and change no bit of any answer

## The problem

Counting the pairs of a dense field took 4.5 to 7.2 s on 100 machines, where the target is 2. One build must run on any x86-64 processor, so the compiler used nothing newer than SSE2.
Two replicas must also agree on every pair, whatever processors they have.

## The choice

`with_vectors` compiles one plain loop for AVX-512, for AVX2 and for neither, and picks one when it runs. There are no intrinsics, so each formula is written in ordinary Rust, and ARM gets its own vectors from the same loop.
Rust never fuses or reorders floating-point operations, so all three give the same bits.

- **Separations.** Pairs are measured 64 at a time, by the steps of `Position::separation` without its branches. A pair that would have taken another branch gets NaN, and is measured again alone. So is every pair when the radius is over 206".
- **Windows.** A window with more than two rows between its corners tests 32 keys at once, and visits the bits of the result. Before, each key cost a branch that the processor could not predict.
- **Keys.** The definition of a key calls the platform's sine, so its bits cannot be copied. We project with our own series instead, and leave a row to the definition if it lands within a thousandth of a step of an edge. That is one row in 250.
- **Fingerprints and narrowing** only needed their loops to be compiled this way.

## What each gained

This joins up to 150,000 random rows with 400,000 in a quarter of a square degree. Each figure is nanoseconds for a pair, and is the best of seven runs on a very busy machine with AVX-512.
The old kernel was run beside each new one, and its range shows the noise. The sum of all separations' bits was the same in every run.

| | 1" | 2" | 5" | 20" |
|---|--:|--:|--:|--:|
| before | 285 to 298 | 149 to 152 | 60 to 89 | 38 to 56 |
| separations, first attempt | 270 | 132 | 76 | 51 |
| and windows | 256 | 118 | 55 | 44 |
| and separations that really use vectors | 234 | 89 | 40 | 25 |

A key took 39 to 41 ns, and now takes 5 to 7.

## What went wrong

The first attempt at separations gained nothing, because the compiler had not vectorised it. Its loop had a length that was known only at run time, and wrote through a slice. It now fills an array of a fixed length.
Nothing warns of this, so after a change look for `vsqrtpd` in the disassembly.

At 300" the new kernel was at first a fifth slower, for it measured most pairs twice. That is why a wide radius now skips the vector pass.

## Not done

A count still computes each separation in full, and lists its pairs. It could accept pairs that are well inside the radius by a cheaper bound. Counts have not been timed again on many machines.
The tests compare the vector loops with the plain definitions only at the level that the testing machine has.
