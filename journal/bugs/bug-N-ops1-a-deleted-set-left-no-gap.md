# N-ops1: a set whose file was deleted left no gap

**Found by** a tester.

**How it showed.** An unreadable `SLOT.epoch` was deleted, as the documents advise. The node then signed another's turn, and refused that set for good. So did a restored node that was given a later set first.

**Cause.** Only a file's presence showed that a set began there, and no set could be put between two others.

**Fix.** An empty file `SLOT.given` stands beside each set that the chain gave, or that was found unreadable. A set that has lost its file is a gap, which giving it again fills. A node that is outvoted takes a set out of order.
The roster's sets have no such file, so that an operator can still withdraw one.

**Test.** `a_set_whose_file_was_deleted_…` and `a_node_that_is_outvoted_takes_…` in `crates/node/tests/nodes/sequence.rs`.

**Cost.** One more file and one more sync for each set.
