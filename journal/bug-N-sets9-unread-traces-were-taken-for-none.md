# N-sets9: peers vouched over traces that they had failed to read or write

**Found by** a tester.

**How it showed.** Peers had pruned a certified block in a false future. One read of their traces failed at the next start, or one write before it. They showed no fault and vouched, and the wiped proposer signed the slot again.

**Cause.** The files that came with the fix for [W16](bug-W16-a-warning-named-no-slots.md) were treated as hints. An error was logged at most, and never tried again.

**Fix.** An unread file is a fault and makes the node unsure. It is read again every second, and what it has is then merged and told anew. A write that fails is repeated every second.

**Tests.** `traces_that_are_unread_are_a_fault_and_a_write_of_them_that_fails_is_repeated`, in the lab's `storage/failures.rs`, and `a_peer_whose_traces_are_unread_does_not_vouch_…`, in `swarm/tests/signing.rs`.

**What is left.** While the files stay unread, a peer cannot back its warning, and the signer withholds only the slots of its start. To heed more would let a liar take any turn. Test: `known_issue_n_sets9_…`.
