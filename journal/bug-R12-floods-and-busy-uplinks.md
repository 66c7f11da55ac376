# R12: floods and busy uplinks

**Floods: open.** Among 64, a third relay nothing. If they subscribe to everybody just before a block, it takes 2.2 to 2.7 s. If they keep asking everybody for it, it takes 2.2 to 2.5 s (simulated, four seeds each).
That is within the 2.8 s that the guarantees allow, and not within 2. A node serves a liar as it does anybody until that has [had its portions](../docs/protocol.md#6-a-blocks-three-hops). No further fix was tried.

**Tests.** `R12-a-flood-of-subscriptions.toml` and `R12-a-flood-of-requests.toml` in `scenarios/known-issues`, which are expected to fail.

**Busy uplinks: impossible to prevent.** A validator that asks for a retained block is owed it, and one that lies cannot be told from one that has lost its disk. So a third can always ask for the spare uplink,
and an honest asker of old blocks then has only its share: see [M7](bug-M7-single-chunks-starve-old-blocks.md). Live blocks go first, and `max_up_mbps` bounds the cost.
