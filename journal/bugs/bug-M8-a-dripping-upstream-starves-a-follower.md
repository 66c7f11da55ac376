# M8: one dripping upstream starves a follower

**How it showed.** One upstream of four sent a chunk every 0.8 s, and the follower lacked an old block until it had expired. In a second tier, a follower waited three slots.

**Cause.** No Find went out while anything came, and only a Find makes an honest upstream announce an old block. In the second tier, a live header was taken for a block on its way.

**Fix.** While a client waits, all upstreams are asked every 2 s, however the block gains (`follower/mod.rs`). The block came in 2.5 s on real processes. An upstream looks for any block that it lacks, live or not.

Followers also came after every old block, and had the disk only when it was idle, so one validator that kept asking could starve them. They now have one piece in four beside it, and a read in 100 ms.

**Tests.** `an_upstream_that_drips_a_block_…`, `validators_that_keep_the_disk_and_the_uplink_busy_…`, and `scenarios/followers/second-tier-asks-for-a-rival.toml`.

**Cost.** Three small messages for each upstream and 2 s of a slow block. Followers can take a quarter from validators' old blocks.

**What is left.** That cost breaks the promise that followers get only what validators leave. Test: `known_issue_m8_…`.

**Tried** (scripted, beside a validator that asks for 4,096 chunks). With no share, a follower's read of the disk was not even begun in 300 ms. With one piece in 64, it had none of its 64 chunks in the next 500 ms, where it has them all with one in four, and the validator had 753 instead of 682.
Both fail `validators_that_keep_the_disk_and_the_uplink_busy_…`, and neither was kept. No share keeps both promises. Validators can ask for retained blocks without a pause, and one that has really lost them again asks just as a leech does.
They then leave nothing. A follower that is sent a piece has had what they did not leave, and one that is sent none never gets its block.
