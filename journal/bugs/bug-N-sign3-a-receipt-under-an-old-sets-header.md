# N-sign3: a node that lacked a late set gave its proposer a receipt under the old set's header

**Found by** reading the code.

**How it showed** (scripted). A late set gave a slot to another key, which signed the same bytes, as an idle chain does. A node that lacked the set had the block under the first header, and gave the new proposer its receipt.
Its disk lacked that proposer's header, so it could not have reminded it after a lost disk.

**Cause.** A receipt is for a slot and a root. The node asked only whether its own header was scheduled, by its own sets.

**Fix.** It gives none to a peer that says it has a set for the slot which the node lacks, unless that peer signed the header. The peer asks again, and gets the receipt once the node has the set and the header.

**Test:** `a_node_that_lacks_a_late_set_gives_its_proposer_no_receipt_under_the_old_header`, in `swarm/tests/names.rs`.

**Cost.** Until it has the set, such a node gives no receipt through a collector that has it, even if the proposer is the same.
