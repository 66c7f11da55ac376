# W14: one fetch made a node call live blocks expired

**Found by** a tester.

**How it showed.** Two of four nodes had kept a block while their clocks were an hour ahead. When a third fetched it, with every clock right, it was behind for 4 s, and called the current slot's block expired.

**Cause.** `Sync::on_announce` raised a peer's word to the slot of any block that it announced. But a block that is served by name is announced under whatever slot it was saved for.

**Fix.** Only an answer to Sync is a word on the slot. An announcement from beyond the live slots has its sender asked for one.

**Tests,** in `swarm/tests/signing.rs`: `a_block_that_is_served_from_a_false_future_makes_no_node_behind`.

**Cost.** A node that falls behind learns so from the answers, up to 2 s later than from the announcements.
