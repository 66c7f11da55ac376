# W4: a later twin hid a block from a node that was behind

**How it showed.** A node needed the block of its current slot. Its peers had that root under a later slot too: a later round, or a supplied copy. It said
*missing* after 30 s, and dropped 4,000 to 20,000 good pieces. Its chain could not advance without the block.

**Cause.** A holder serves a root under its latest header. The asker took that for an early announcement of a live block, and refused it. A node with no
header of the root made no stand-in from a later one, and a follower is told only of the latest.

**Fix.** Chunks that are sought by name are taken under any header that is not forged, which deletes a special case. The announcement is held as before,
in case it is a live block's. A header beyond the live slots gives a stand-in, as one with no named proposer does. A liar gains nothing, since it could sign a stand-in.

**Tests.** `a_node_that_is_behind_gets_a_block_that_its_peers_serve_under_a_later_slot`, and `it_gets_a_block_that_is_announced_under_a_later_slot…` for a
follower. On real processes the four cases now take 0.9 to 3.1 s.

**Cost.** A client can have a block whose slot has not begun at its node. If a live block comes early while its root is being fetched, its first pieces go to that fetch.

**A second reader tried** a flood of later headers for a wanted root, and false pieces under one. The liar got one record and then a ban, and the block still came
(`headers_of_later_slots_get_a_liar…`).
