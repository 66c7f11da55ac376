# N-sets5: a set was refused for good once a later epoch of the roster had begun

**Found by** a tester.

**How it showed.** A validator was down while its chain gave a set. It refused that set afterwards with 409, had no custody of its blocks, and called their headers missing.

**Cause.** The chain's set could come before an epoch of the roster file only while that was in the future. So nodes ended with different sequences.

**Fix.** The chain's sets need only be in order among themselves.

**Test.** `the_chain_can_give_a_set_before_one_of_the_rosters_that_has_begun` in `crates/swell/tests/cli/sets.rs`.

**Cost.** Until it is given that set, such a node cannot know that it lacks one.
