# N-run4: an emptied node that was given only the set in force lost the earlier set's blocks, and refused that set for good

**Found by** a tester.

**How it showed.** The chain gave sets for slots 10 and 30. Each validator in turn was emptied in slot 39 and given only the second. It was ready with 10 blocks of 30, and the first set then got `epoch_order`.

**Cause.** It judged the headers of slots 10 to 29 by the genesis set, and dropped them. A set was taken out of order only by a node that was outvoted, and peers compare only current and coming sets.

**Fix.** A set that was over when the process first knew its slot is taken out of order.

**Test.** `an_emptied_node_takes_a_set_that_was_over_when_it_started_and_no_other_out_of_order` in `crates/node/tests/nodes/sequence.rs`.

**Cost.** None.
