# W25: the event, /header and /evidence say missing where a get would not

**Who found it.** Testers.

**How it showed.** A node that was behind raised `missing`. A wiped node gave 404 for the header of a retained block. `/evidence` called evidence gone that was
on the disk.

**The cause.** Each had a rule of its own.

**The fix.** The event is raised only if `Swarm::absence`, which answers gets, says missing. `/header` gives 503 until the node has compared every retained span
with its peers. `/evidence` gives 503 while the disk has k chunks, by the same look as a get.

**Tests.** In `swarm/tests/debts.rs`: `a_node_that_is_behind_does_not_raise_missing` and `no_header_is_missing_until_all_the_retained_slots_have_been_compared`.
In `nodes/http.rs`: `evidence_that_is_on_the_disk_is_not_called_gone`.

**What it cost.** A block that was late while the node was behind gets no `missing` event later.
