# N-ops4: a start as a follower emptied a confirmed set

**Found by** a tester.

**How it showed.** A validator's directory was started once with `upstreams`, and given the next set. As a validator again, it lost every turn of the set before, and refused that.

**Cause.** A set that was unfit for this process counted as damaged, and the file of a damaged set was emptied when the chain went on without it.

**Fix.** A gap [holds nothing back](bug-L14-a-later-epoch-hides-a-confirmed-set.md), so no file needs to be emptied, and that code has gone.

**Test.** `a_start_as_a_follower_erases_no_set` in `crates/node/tests/nodes/sequence.rs`.

**Cost.** None.
