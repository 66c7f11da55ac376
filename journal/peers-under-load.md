# Comparing with peers under sustained load

[The first comparison](peers.md) sends one block, and waits for quiet links. That cannot show a backlog, and it left out Turbine.
`bench/peers/run sustained` publishes on a fixed schedule instead. [Its README](../bench/peers/README.md#sustained-load) has the method.

**It has no figures yet.** It has run only for ten slots, on two cores of a busy machine, with the peers built at a low level of optimisation.
Every variant ran with 6 hosts, with and without loss, and every system with 12. No copy was wrong.

## Decisions

| question | chosen | rejected |
|---|---|---|
| How is a copy checked? | The host hashes it on another thread after its clock stops, and the harness compares the hashes | Keeping all copies until the end takes 7 GB at 80% load. Letting a host compare with the source file gives receivers the block, and makes them their own judges |
| Do the two comparisons share hosts? | Yes: every order names its block | A first draft gave the hosts new orders, which broke the first comparison |
| Which settings does a peer get? | Several variants run, and the best counts at each load | In the draft's trials, commonware in slices was fastest with much parity at a low load, and with little at a high one |
| What if Swell refuses a block? | All its pairs are undelivered | Taking the testnet's p99, which counts only the pairs that it lists |
| When is a load carried? | Each third of the run has a p99 within 2 s | A whole run's p99 shows less of a growing backlog |

The variants of commonware, gossipsub and Turbine's pace come from the draft's trials, with 12 hosts on the same links.
Those of the plain broadcast, and Turbine's stakes in proportion to uplinks, are guesses that have not been tuned.

## Building Agave's crates

- A fresh resolution of version 4.1.2 does not compile, because its dependencies then use two versions of `wincode`. Our lock file began as the one that `solana-turbine` publishes. Do not run `cargo update` on it.
- The crates would compile RocksDB, OpenSSL and protoc from source. The host calls none of them, so the build uses Debian's. It links with mold, lld and GNU ld.
- `get_broadcast_peer` is private, so the leader finds each shred's root by asking every host's tree. That is off the clock.

## What to expect

The plain broadcast takes one hop and sends no parity, so it should beat Swell when a few hosts all propose equal blocks and none fails.
Small blocks on slow links are Swell's weak case. Simulated at 72% load with everybody proposing, on one seed:

| validators | slowest link | block | p99: no loss; 5% loss | download |
|--:|--:|--:|--:|--:|
| 12 | 100 Mbps | 300 kB | 0.41; 0.67 | 1.21; 1.28 |
| 6 | 10 Mbps | 60 kB | 1.57; **2.86** | 1.64; 2.13 |

The first row has 25 slots and the second 10.
