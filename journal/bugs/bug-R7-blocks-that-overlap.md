# R7: blocks that overlap

**Two full blocks: impossible.** If each takes 1.3 s of a link and they come 0.5 s apart, the link has carried both 2.1 s after the second at the soonest. The other order ends 2.6 s after the first.
`faults/late-block-overlap` holds the second to 2.5 s.

**Small blocks behind a large one: open.** Blocks of 100 kB come four times a second, and one of 3 MB among them. On links of 10 Mbps small ones take up to 2.8 s (simulated). Behind 2 MB a small one passed 2 s in few runs.
A receiver [reserves its downlink](../one-scheduler.md#the-receiver-reserves-its-downlink) for the large block, and that page has the other orders that were tried.

The worst of them is the large block's proposer's next, whose first chunk comes after 1.8 s: it waits its turn on that uplink. These are the worst small block and the large one, in seconds, on three or four seeds.

| tried | small | large |
|---|--:|--:|
| as it is | 2.42 to 2.84 | 4.21 to 4.55 |
| no waiting for a block whose bare bytes need over 2 s | 2.26 to 3.38 | 4.07 to 4.87 |
| no reservation for such a block | 2.09 to 2.71 | 4.12 to 4.39 |
| both | 2.12 to 2.71 | 4.28 to 4.78 |
| no reservations at all, and a wait of 1.2 s at most | **1.63 to 1.95** | 4.14 to 5.09 |

The last mends the test, but is the order that reservations replaced. With no reservations, a block of 2 MB among the same small ones missed its own 2 s on 5 seeds of 12, as that page says; it was not measured again.
To have that shorter wait only behind a block that cannot be on time was not tried.

**A hostile block just ahead: open.** One of 2 MB that is 5.5 s late makes the next, honest one take 2.5 to 2.6 s at 12.5 Mbps (simulated, three seeds). A node cannot tell it from an honest late block, and serves them as they began.
**Tried, and undone:** with the later slot first (`scheduler.slack_ms=0`, `least_wait_ms=0`) the punctual block takes 1.77 to 1.95 s. But if the late one is honest, that then takes 3.09 to 3.32 s, where it took 1.73 to 1.85.
These are two full blocks, so one of them must be late, and `faults/late-block-overlap` holds the first to 1.9 s. A block that came a slot early, or only 0.1 s ahead, left the honest one within 2 s in 15 runs.

**Tests.** `R7-small-blocks-behind-a-large-one.toml` and `R7-a-hostile-block-just-ahead.toml` in `scenarios/known-issues`, which are expected to fail.
