# W16: a wiped node signed again what it had signed under a wrong clock

**Found by** a tester.

**How it showed.** Clocks were ahead for a while and were put right, and a validator came back with an empty disk. When those slots really came it signed some again, though every peer was up and honest.

**Cause.** A peer sends only seven of a signer's headers beyond its live slots, keeps only 16 aside, and prunes old ones. It then said *unsure*, which named no slots, so the signer went on after 3 s.

**Fix.** Every header that is checked goes into its signer's *trace* (`catalog/sync/traces.rs`): four spans at most, each given by its first and last header. That happens where headers are checked, so no rule for dropping them can miss it.
The trace is on disk, and goes with each answer that has the asker's own headers. The signer withholds every slot of a span whose two ends it has signed.
Spans are joined where the gap is least for its distance from the current slot, so a leap of the clock stays a gap. A liar could pair an old header with one of a far future, so a lone word counts only for a retention before a span's end (`warnings.rs`).

**Tests,** in `swarm/tests/signing.rs`: `a_wiped_node_signs_none_of_many_slots_that_it_signed_in_a_false_future` and the two after it, `a_warning_that_the_node_has_not_signed_takes_no_turn`, and `one_header_of_a_far_future_gives_a_liar_no_turn_until_it_is_near`.

**Cost.** An optional message of up to 1.2 kB for each link of a starting node, and two files of 1.4 kB for each validator. A node that has signed in a false future and restarts may also lose turns there that it had not signed,
and a liar can take those of one retention before such a header. Peers of earlier releases show no spans. A peer that crashes within a second of refusing a header may forget it.
