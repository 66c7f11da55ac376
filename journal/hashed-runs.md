# A run that grew after it was hashed, and an audit of aborts

**Decision.** A run that can grow and a run that has hashes are two types. The simulator and the fuzzer take the node's own path for runs. In the live path, no computed number can panic on its way to a span of time.

## The abort

At 20 to 25% loss, an honest node aborted in about one block of 150, with "only what is held is picked". The bypass hashed a run and queued it. The next read of that turn joined one more chunk to it. The check covered only the hashed head. If the head was already held, the whole run counted as held, and the unchecked tail was logged for the lane-mates. A lying proposer could do the same on purpose.

| option | why not, or why |
|---|---|
| `try_push` refuses a run that has hashes | It mends the case. The run still has two lists, which the next change can let differ. |
| The check refuses unequal lengths | The same. |
| **`OpenRun` grows, and `hash` turns it into a `Run` that has only hashed chunks** | There is one list, and no method that adds to it. A corrupt tail is a packet of its own, and gets its sender banned. |

`check_invariants` now also requires every logged piece to be held.

## Why no test had found it

We first thought that the simulator only lacked hashing. With hashing added and the bug put back, 22 runs under loss found nothing. **Every simulated engine is wrapped in a probe, and a wrapper splits a run into packets by default.** So the simulator had never taken a run at all. The lab's wrappers now pass runs on. `network.read_datagrams` makes every node read in short batches, on any link.

The bug is put back by [a patch](../bench/experiments/planted-bugs/growing-run.patch).

| with the bug put back | found |
|---|---|
| simulator: 5 validators on 100 Mbps, 6 blocks of 16 MB, 25% loss, reads of 2 | 6 seeds of 6; with 2 blocks, 2 of 2 |
| simulator: 8 MB, 10% loss in bursts, 10 ms of jitter | 0 of 6 |
| fuzzer, with bursts of any peer, block and hop, cut between two reads | in none of six runs, of 2,400 to 15,000 inputs |
| fuzzer, whose bursts are by default a proposer's seeds of a long block, in four lanes | 2 runs of 2 from no corpus, after about 500 and 1,500 inputs |

With the fix, five real nodes on 100 Mbps at 25% loss ran through 75 blocks of 16 MB. That alone proves little, since the bug showed once in 150.

Taking runs whole left the simulated p50 and p99 unchanged to the millisecond in `five-regions`, `proposers/everybody` and `few/one-of-4-lags-and-one-replays-on-fast-links`. The worst pair of the second moved from 0.418 to 0.444 s.

## The audit

A release build aborts on a panic. We listed what can panic outside tests in `live`, `types`, `protocol`, `custody`, `signing` and the transport: by search, each `expect`, `unwrap`, assertion, `clamp`, conversion of a float, split, rotation and random range; and with clippy, each index, slice, division and subtraction of spans. We read the context of those that a peer's value or timing might reach. The rest are indexed by an enum, a lane or a handle of the node's own, and were judged by their line. It found no second abort that we could trigger.

| kind | finding | change |
|---|---|---|
| a float becomes a `Duration`, at about 40 places in `live` | Each divides by a rate that peers' reports go into. Each had a floor, but often several calls away. | `seconds` and `scaled` saturate. Clippy forbids the panicking methods in `live`. |
| `f64::clamp` with computed bounds, a sort by price, a computed chance, a bucket's rate | These panic on NaN, and `clamp` passes a NaN on to the next one. | `bounded`, `total_cmp`, and a floor |
| `expect` on what another part or an earlier step had seen: a picked piece, its link, a follower's arrival, a record after another's verdict, the node's seat after a BLS job, a live block's epoch, a served feed | Not provable from the function alone | Each skips its work. An unheld pick still fails a debug build. |
| `expect` on what the same function has just inserted or listed, or on a hash's length | Safe | none |
| `expect` on a table's own indexes: feeds, agenda, memory, overlays, ledger, buffer | Asserted by `check_invariants` after each step of the fuzzer | none |
| an index or length from a peer: groups, chunks, fragments, positions, acknowledged numbers, the peer's datagram size, an empty datagram | Each is checked first | none |
| integer overflow | It wraps in a release build, and no wrapped value is then an index or a divisor at the places that we read. The fuzzer has overflow checks. | none |

QUIC, TLS and HTTP are other people's parsers, and were not read.

The fuzzer's one standing alarm hid the rest: it ended two runs of three within four minutes. The slot 2^64 - 1 was written as "no slot". It now has an encoding of its own, at no cost to other slots.
A second alarm was the fuzzer's own mistake: its honest peers gave collectors receipts without the signature of their set.
