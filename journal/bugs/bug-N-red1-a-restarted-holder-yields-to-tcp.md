# N-red1: a restarted proposer served its block as a scavenger

**How it showed.** Seed 6300737 of the search: a client waited 12.9 s for 0.77 MB. It held only in 4 of 20 draws of that network.

**Cause.** The proposer was the only holder. After its restart it kept the block for 6.2 s, since the earlier process may have spent the cap. By then the block was old, so it left at the scavenger's pace, which yields to the bulk TCP
on that uplink. The trains that had waited for the cap began at the same moment, and took 0.7 s more. Then the node's next block had the uplink for 2 s. Hardly any chunk left twice, and the askers were not at fault.

**Fix.** For one window after it opens, such a block has the live pace, though live blocks still go before it. While it leaves, the node counts as proposing: routine trains wait, and the estimate competes with other flows.

| the longest wait (simulated) | mean | worst | over 12 s |
|---|---|---|---|
| 20 draws of this network, before | 12.3 s | 12.9 s | 16 |
| after | 9.6 s | 11.6 s | 0 |
| seeds 1 to 20, before | 7.5 s | 11.0 s | 0 |
| after | 7.2 s | 10.8 s | 0 |

The draws come from `batching_ms` of 8 to 10.5. The three that take over 11 s meet the node's next block.

**Tests.** `a_block_that_a_restart_held_back_…` in `egress/tests.rs`. `scenarios/faults/a-fetch-beside-tcp-and-false-estimates.toml` showed it, but another change then moved that draw, and it holds without this fix too.
On that later code, 9 of the 20 draws broke without the fix and none with it.

**The fix caused a bug,** which a second reader found. The held block kept the queue too long for anything at the scavenger's pace, so items for the node's next block never left, and that block took 2.1 s for 0.55.
Now all that the node sends has the live pace while the held block leaves, so the order decides again. `known-issues/X5-a-restarted-only-holder-with-a-next-block` breaks P2a as well without this.
The held block in that scenario comes after 18 s, where it came after 15 before either fix.

A third reader found that followers had been left out. Their pieces still waited for the scavenger's room, so they lost their one turn in four, and a block of 0.2 MB took 5.4 to 7.3 s on six seeds (4.1 to 8.5 at `702784d`).
They now have the same pace, and it takes 0.6 to 3.6 s. The held block kept its 12 s on all six, though followers can again take a quarter of its uplink. Test: `followers/an-upstream-sends-a-block-that-a-restart-held-back`.

**Tried.** The pace alone gave 9.9 s on average, and holding trains alone 12.6 s. Sending each proof just before its chunks gained 0.2 s alone, and nothing beside the fix.

**Cost.** For 6.2 s after that wait, askers can keep the uplink as full as a live block does. Routine trains begin 1 to 7 s later after such a restart.

**What is left.** The wait itself. An uplink that needs over 5.8 s to send the block once is still late (`X5-a-restarted-only-holder-on-a-slow-uplink.toml`).
