# Tests that got worse with the credit and the downlink's budget

The cap's credits, the budget for old blocks and the entries of short blocks were built side by side. When the whole suite first ran on all three, 13 simulated tests gave another result.
Most were mended at their causes. These three held before and were not mended. Each keeps its seed, workload and limits, and was expected to fail until [it was mended](late-blocks-under-load.md).

| test | before | now | what is known |
|---|---|---|---|
| `an-upstream-sends-a-block-that-a-restart-held-back` | 11.6 s, of 13.0 allowed | 13.2 s | Seven askers draw the same chunks, and then little for 2 s. Making the follower yield gave 13.6 s, so it is not the cause |
| seed 4 of `small_blocks_wait_for_a_large_one` | slowest pair 2.056 s | 2.078 s, with 8 of 624 pairs late | The proposer is in Sydney, on 10 Mbps. The other eleven seeds are still required |
| `M5-catching-up-with-short-pauses` | broke P2c | also P2a, at 2.08 s | A node that catches up now uses its whole link |

`outages-spoil-all-the-bursts` went from breaking P2a to breaking P2c, and after the last mends holds on its seed and six fresh ones. It is now required to hold. Its fault was always rare, so that does not show a cure.

Two more were mended with almost no margin. `dead-proposer-dial-storm` has 198 links of 200. `a_longer_flood_takes_no_more_memory` was 33 kB over, since the cache of sighted headers fills slowly under a flood; its entries are now half as large.
