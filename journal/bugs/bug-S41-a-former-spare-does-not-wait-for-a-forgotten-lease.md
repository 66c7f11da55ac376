# S41: a former spare does not wait for a forgotten lease (open)

**Found by** the test of the changes to signing.

**How it showed.** As in S38, but the second host had once been the spare. A wiped voter and one that had long lost the first host gave it the key at once, and both hosts signed a slot.

**Cause.** An empty disk answers a claim that `had_twin` with `Rival::Votes`. `Grants::on_answer` takes only the default offer for a blank voter's.

**Test.** `tests/bugs/run S41`.
