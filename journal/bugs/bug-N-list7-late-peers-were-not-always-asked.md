# N-list7: the time for peers that link late ended too soon

**Who found it.** A tester, in the attack on the second fix of [L16](bug-L16-ready-before-custody-is-back.md).

**How it showed.** A node was emptied while the only other holder of 20 supplied blocks was down. It never asked that one if it was restarted meanwhile, if its chain lagged, or if its other peers ran `1192605`.

**The cause.** The disk was called refilled when that time began, and being behind ended it. With no lister it never began.

**The fix.** It begins whenever some validator of its sets has not been heard, and outlasts a lag. The note is written only when it ends.

**Test.** `a_node_that_has_yet_to_hear_a_peer_notes_no_refill_and_asks_it_after_a_lag_too`, in `swarm/tests/inventory.rs`.

**What it cost.** While a validator is down, a restart in those ten minutes waits for every block again.
