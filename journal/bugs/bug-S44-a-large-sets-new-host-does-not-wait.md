# S44: above 128 validators, two hosts sign once the peers have restarted

**Found by** the test of one signature.

**How it showed.** The peers restarted in turn. A validator then lost its network, and its key started on a new host. That host signed after 5 s, and the old one for 20 s.

**Cause.** In a large set the holder's lease rested on its contacts, but a successor waited only if a link with a grant had lived in the last 22 s. No such link outlasts a restart.

**Fix.** [Claims](../one-claim-for-a-slot.md). Each key has 96 fixed voters, which it dials before a turn. That also closes the known issue of two samples that both pass in an even partition.

**Test.** `tests/regressions/signing/test_large_sets.py`, and `in_a_large_set_twins_…` in `crates/signing/tests/signer/limits.rs`.

**Cost.** Up to 57 more links before each turn.
