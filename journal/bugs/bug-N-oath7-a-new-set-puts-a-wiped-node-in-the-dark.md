# N-oath7: a node that was wiped long ago loses its turns in a new set, beside an unread disk

**Found by** a tester. It is open, and is the cost of the fix for [N-mend9](bug-N-mend9-another-set-ended-the-dark.md).

**How it showed.** A wiped node had been vouched for, and had signed. A new set then gave over a third of the stake to a peer with a bad sector, and the node signed nothing in it.

**Cause.** Whether a directory has a past is read only at the start. So the node still counts as wiped, and that peer may have certified any slot that it signed for the new set in a false future.

**Why it stays.** That is true, and to go on would bring back N-mend9's second signature. A restart ends it, since the directory then counts as an old one ([N-sets9](bug-N-sets9-unread-traces-were-taken-for-none.md)). So does mending the peer's disk.

**Test.** `known_issue_n_oath7_…`, in `swarm/tests/signing.rs`.
