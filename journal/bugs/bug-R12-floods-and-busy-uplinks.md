# R12: floods and busy uplinks

**Floods: open.** Among 64, a third relay nothing. If they subscribe to everybody just before a block, it takes 2.2 to 2.7 s. If they keep asking everybody for it, it takes 2.2 to 2.5 s (simulated, four seeds each).
That is within the 2.8 s that the guarantees allow, and not within 2. A node serves a liar as it does anybody until that has [had its portions](../../docs/protocol.md#6-a-blocks-three-hops).

**Where the time goes.** The median has the block in 1.6 to 1.9 s. The late ones are mostly on the slowest links, and have moved lanes four to eight times in a block. Honest uplinks send more
by name than to subscribers: 1.0 times the block against 0.7 in the flood of subscriptions, and 3.4 against 0.8 in that of requests.

**Tried, and failed.** Smaller portions, and only spare uplink after the first (`feeds.portion=1.1`, `spare_level=3`). On seeds 0 to 2 the flood of subscriptions took 2.23 to 2.53 s, against 2.14 to 2.47,
and that of requests 2.17 to 2.37 against 2.14 to 2.38. A third that only withholds [takes 2.2 s](bug-R4-a-lying-third.md) already, so no defence against floods is likely to reach 2 s before that is mended.

**Tests.** `R12-a-flood-of-subscriptions.toml` and `R12-a-flood-of-requests.toml` in `scenarios/known-issues`, which are expected to fail.

**Busy uplinks: impossible to prevent.** A validator that asks for a retained block is owed it, and one that lies cannot be told from one that has lost its disk. So a third can always ask for the spare uplink,
and an honest asker of old blocks then has only its share: see [M7](bug-M7-single-chunks-starve-old-blocks.md). Live blocks go first, and `max_up_mbps` bounds the cost.
