# Getting ready to release

**Decision.** HTTP and metrics are features of `swell-node`, on by default. What only the lab needs is hidden from its documentation. The slowest tests
run only in `.ci/run`, and the build's profile stays as it was.

## What the handle exports

A chain needed three of our crates to name what the handle returns. We listed the types in its signatures from rustdoc's JSON, and export them all. The parts of a
`Status` moved into `status`. `turn`, `items` and the QUIC settings are hidden and not gated by a feature, since cargo would turn such a feature on for every build in the workspace.
Without its default features the crate has 98 packages in its tree, in place of 141.

## A dry run that passed on stale code

`cargo publish --workspace --dry-run` builds each crate against packaged copies of the others. It unpacks those once for each version and target directory, and never again.
We added a function to the codec and called it from `recipe`, and the second run failed for want of it. It could as well have passed wrongly. So `.ci/run` gives it a new directory each time.

## How long `cargo test` takes

The aim is five minutes on four cores; it had been 13. All figures are real, from a host with two to four times more work than cores, which inflates CPU time too.

| | first build, CPU | one simulation, CPU |
|---|--:|--:|
| **`opt-level = 2`, as it is** | 1,326 s | 1.5 s |
| with 8 units of code generation, and no thin LTO | 861 s | 2.3 s |

What the build saves, the simulated tests lose, and the conformance suite would run on a slower program. We expected `opt-level = 1` to help, and it saved only 9% on the protocol's crate.
Leaving the lab out of a plain `cargo test` would save about a third, and hide the tests that matter most.

So nine more tests are left to `.ci/run`. The rest take 299 s on four cores that others were using too, and under 200 s of that is real nodes waiting for their timers.
**The first build comes on top of that,** so a newcomer's very first `cargo test` still misses five minutes.
