# W28: an equivocation across a cut was never reported

**Found by** a tester.

**How it showed.** A proposer signed two roots while seven validators were cut in two, and each half certified one. After the cut nobody heard of the other. The same cause kept a wiped node from certified blocks whose slots had a second header (L19).

**Cause.** Sync asked only for the heights that had no header, and its answer had one header for each.

**Fix.** An answer has both headers of a slot. And with each Sync goes a list of the slots that have one header, with one byte of each root, to which the peer answers with any other (`catalog/rivals.rs`).
The byte is another each time, so a liar cannot hide a root by making it like the first. A slot that has two is not listed, so nothing is sent twice.

**Tests,** in `swarm/tests/signing.rs`: `sync_brings_both_headers_of_a_slot_whether_the_node_had_one_or_none`.

**Cost.** Two bytes for each retained slot, and 520 at most without rounds, every 1.5 s. Peers of earlier releases ignore the list.
