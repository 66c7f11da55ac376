# C117: a follower's reader never ends on an idle told chain

**Found by** the test of verdicts, by reading.

**How it showed.** The chain stood three slots past an empty one. Validators called it abandoned, and a follower's reader waited until the chain moved.

**Cause.** Only validators could close a slot early, by polling its proposer.

**Fix.** Every node closes it by [the proposer's signed word](../a-proposers-word.md), and lists that are newer.

**Test.** `a_followers_reader_ends_on_a_chain_that_stands_just_past_its_slot`.

**Cost.** None.
