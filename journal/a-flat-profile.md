# A flat profile, and what the compiler gains

**The problem.** [No target for CPU was met](a-slower-loopback.md), and we looked for gains that change no message.
**Only the compiler had any: 6 to 8% from optimising the whole program, and 9 to 17% from a profile. The targets are still not met.**

## The profile

These are shares of all of a node's samples, from `perf` on d85caf12 with frame pointers and no LTO. The host was overloaded, so nodes woke less often than they would.

| % | `full-links`, 8 validators | `small-blocks`, 16 |
|---|--:|--:|
| the protocol: choosing packets; timers; inputs | 9; 7; 12 | 5; 6; 16 |
| the transport, with the kernel and the emulated link: sending; receiving | 9; 11 | 14; 13 |
| rebuilding; the disk's threads; HTTP | 12; 6; 11 | 4; 6; 8 |
| within those: the allocator; copies; page faults | 5.6; 6.2; 1.9 | 4.8; 2.2; 0.2 |
| signatures; reading the clock; SipHash | 0.9; 0.5; 0.01 | 1.4; 0.8; 0.01 |

So these were not built:

| lever | why |
|---|---|
| other hashers for maps | they take nothing |
| another cipher or hash backend | ring already uses VAES there, and BLAKE3 AVX-512 |
| another allocator | mimalloc was tried twice, for [0 to 4%](few-and-cheap-turns.md#what-did-not-help) and [20 to 85 MB more](cache-misses-and-lone-packets.md#what-did-not-help) |
| fewer copies | a third of those in `full-links` are the emulated link's, and no other has 0.7% |
| a count in place of the scan in `Control::has_waiting` | it took 1.5% of `full-links`, but the scan is long only while a link's window of messages is full |

## Each build

Four builds of d85caf12 ran at the same time on a 32-core EPYC virtual machine, three times, with `bench/cpu/cost.py` and data in memory.
The host took cores away during the third round, so compare only within a round. A ratio is the median of the rounds' ratios to `release`.

| CPU-ms a node and block | `release` | fat LTO, one unit | by profile | by profile, one unit |
|---|---|---|---|---|
| `full-links`, 16 validators | 25.5, 18.4, 26.1 | 24.0, 17.3, 24.6: **0.94** | 23.4, 16.4, 24.0: 0.92 | 23.1, 16.2, 24.2: **0.91** |
| `tidewater`, 10 | 247, 271, 338 | 237, 253, 302: **0.93** | 227, 240, 289: 0.88 | 218, 238, 289: **0.88** |
| `small-blocks`, 24 | 16.5, 15.8, 19.1 | 15.1, 14.3, 17.6: **0.92** | 14.1, 13.4, 16.9: 0.85 | 13.5, 13.1, 15.8: **0.83** |
| Gbit/s on loopback, 16 MB, eight cores each | 1.77, 1.35, 1.36 | 1.82, 1.38, 1.32 | 1.78, 1.46, 1.31 | 1.74, 1.35, 1.36 |
| 1 MB | 0.75, 0.33, 0.77 | 0.76, 0.32, 0.80 | 0.76, 0.32, 0.82 | 0.79, 0.33, 0.85 |
| seconds to build, all four at once | 164 | 559 | 333 | 657 |

The profiles were made with the same three scenarios among fewer validators, which favours those columns. The rates on loopback hardly move.

One unit of code generation with thin LTO was in an earlier set of three rounds. `full-links` took 18.8, 22.1 and 20.6 against 19.3, 23.2 and 20.7, and `small-blocks` 14.4, 17.0 and 16.4 against 15.0, 17.8 and 17.1.
Fat LTO took 18.4, 21.7 and 20.0 there, and 14.0, 16.2 and 15.7. It was not tried together with a profile.

**Decision.** The package and the container use fat LTO, in the profile `production`. `release` keeps thin LTO, since a newcomer's first command builds it, and so do the tests. `scripts/build-tuned` makes the last column's build.
The first training failed: a killed process leaves its counters in their mapped file, but not its profiles of values, and `llvm-profdata` refuses such a file.

## A socket filter for short junk

We meant to have the kernel drop datagrams that are too short to be ours. But the [flood that overflows the socket](paths-and-sentries.md#floods) has 50 bytes, and a stateless reset has 41.
A filter on the first bytes would drop most of the test's random junk, and nothing of a flood that sets them. Only a filter with the links' addresses would help, and it would have to follow each handshake and move. None was built.
`swell doctor` now names a flood while it lasts.
