# W186: a node that gets only short packets gives a root's older header

**Found by** the fourth test of the record.

**How it showed.** Pings passed and headers did not. Ten seconds after the same bytes had been certified again, a ready node still gave their older header. This is W164 for a root that has one.

**Cause.** `Custody::header` asks for `Proof::Latest` once it has any header, and that rests on links that are live. Only `Proof::Denial` waits for newer lists.

**Fix.** To give a past slot's header is to deny a later one. So that waits for a [survey](../surveys.md) too.

**Tests.** Its script, and `a_node_that_has_not_noticed_a_cut_gives_no_older_header`.

**Cost.** `/header` takes a round trip to a quorum unless the block is of the current slot. Among seven nodes, calls in sequence fell from 1,300 a second to 22. Among 50, a busy proposer took 1.3 s.
