# K10: a wiped node that got its set late was ready without its custody

**Found by** the test of the whole record.

**How it showed.** It was given its set through the API 2 s after its start, and was ready with none of 20 blocks.

**Cause.** It had read the lists while it had no lane, so readiness waited for no job.

**Fix.** A set that began before the live slots begins a new round.

**Tests.** `a_wiped_node_that_gets_its_set_late_…` in `crates/custody/src/tests/lists.rs`.

**Cost.** A node is unready for a round after such a set.
