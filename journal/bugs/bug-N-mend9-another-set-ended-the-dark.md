# N-mend9: a set that had vouched for a wiped node let it sign in another

**Found by** a tester. It is the second way of N-seal4, which the fix for that had left.

**How it showed.** Three of seven had certified a block, pruned it in a false future, and could not read their traces. The roster had a far later set without them. The wiped proposer signed the slot again.

**Cause.** A node signs nothing new while over a third of the stake have unread disks, unless it has been vouched for. Any set's word did for that, though its validators may have seen no block of the slot's set.

**Fix.** Only the slot's own set counts, be the other earlier or later. A directory is not marked as refilled while the current set or a coming one is in the dark.

**Test.** `another_set_that_is_vouched_for_does_not_end_the_dark`, in `swarm/tests/signing.rs`.

**Cost.** A node that started with an empty disk signs nothing in a new set while over a third of that have unread disks, however long it has run. That is N-seal7. Once it has signed, a restart ends that.
