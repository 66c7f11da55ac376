# N-sets9: peers vouched over traces that they had failed to read or write

**Found by** a tester.

**How it showed.** Peers had pruned a certified block in a false future. One read of their traces failed at the next start, or one write before it. They showed no fault and vouched, and the wiped proposer signed the slot again.

**Cause.** The files that came with the fix for [W16](bug-W16-a-warning-named-no-slots.md) were treated as hints. An error was logged at most, and never tried again.

**Fix.** An unread file is a fault and makes the node unsure. It is read again every second, and what it has is then merged and told anew. A write that fails is repeated every second.

**Tests.** `traces_that_are_unread_are_a_fault_and_a_write_of_them_that_fails_is_repeated`, in the lab's `storage/failures.rs`, and `a_peer_whose_traces_are_unread_does_not_vouch_…`, in `swarm/tests/signing.rs`.

**A second fix.** While the files stayed unread, the signer withheld only the slots of its start. Unsure now says whether a disk is unread. If over a third of the stake say so, one of them is honest, and a node that has not been vouched for signs nothing new.
One whose directory has signed or been refilled goes on if it and those that vouch hold over a third, or one rich validator's bad sector would stop every node that restarts. Tests: `peers_whose_traces_stay_unread_…` and the one after it.

It first asked only whether the directory had been used, which a second start undid (N-seal4, found by a tester).

**Cost.** If most nodes restart with unread disks, nobody signs until those can be read.

**What is left.** A third or less cannot be heeded: liars can send the same messages for ever, and the node must have its turns among those. Such a block had no certificate. Test: `known_issue_n_sets9_…`.
Nor can a node with an old disk heed more. It sees just what one with a sound disk sees, so one rich validator's bad sector would again stop every node that restarts or has a new set ([N-seal7](bug-N-seal7-one-bad-sector-took-every-turn.md)).
That part is a choice between two promises, and the other choice was tried: it was the second fix as first made.
