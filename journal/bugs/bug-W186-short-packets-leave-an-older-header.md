# W186: a node that gets only short packets gives a root's older header (open)

**Found by** the fourth test of the record.

**How it showed.** Pings passed and headers did not. Ten seconds after the same bytes had been certified again, a ready node still gave their older header. This is W164 for a root that has one.

**Cause.** `Custody::header` asks for `Proof::Latest` once it has any header, and that rests on links that are live. Only `Proof::Denial` waits for newer lists.

**Test.** `tests/bugs/ledgers/a_node_that_gets_only_short_packets_gives_a_roots_older_header.py`, which is expected to fail.
