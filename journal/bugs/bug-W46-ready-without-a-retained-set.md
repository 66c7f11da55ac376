# W46: a node that lacked a retained or computed set denied its blocks

**Found by** the tests of signing and of chains.

**How it showed.** A node missed one set and was given the next, or was emptied and given only the set in force. It called certificates of the missed slots forged, and said that their blocks had no header. A node that lacked its computed set was ready, and signed nothing.

**Cause.** Peers compared only their current and later sets. Readiness asked only whether two sets were in conflict.

**Fix.** Peers also tell each other where their retained past sets begin. If validators that cannot all be liars name one that this node lacks, it says "ask again", names that set in its status, and takes it out of order. Readiness needs the current slot's set.

**Tests.** `a_node_that_lacks_a_past_set_…`, `one_validators_word_on_a_past_set_causes_no_doubt` and `a_node_that_lacks_its_computed_set_…` in `crates/node/tests/nodes/doubted_sets.rs`.

**Cost.** One short message on each new link, and at each change of set. A node whose chain leaves out a retained set answers 503 in place of *missing* until that set has expired.
