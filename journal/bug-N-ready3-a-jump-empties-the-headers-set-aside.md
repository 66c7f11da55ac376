# N-ready3: a false jump emptied the headers that were set aside

**How it showed.** It was found by reading, and then scripted. A peer had a block under a stand-in, with the proposer's header set aside. It was told a slot far ahead, and restarted in the right one.
It then vouched for that proposer without showing it the header. A proposer that had lost its disk could have signed the slot again on its word.

**Cause.** The file `aside` had only the headers of recent slots. After the jump none was recent, so an empty list was written, and the next start took it for whole.

**Fix.** Each signer's newest 16 headers that are no longer recent stay in the file. At first it was the newest 64 of all, and five liars could push out an honest one. So no move of the slot, told or by the clock, takes them from the disk; only later headers do.
A peer that had already lost the file wrote a whole one after the jump, and so forgot that it was unsure. It now writes none while it has any stand-in that may hide a header.

**Test.** `a_false_jump_does_not_make_a_peer_forget_…`, `a_header_that_was_set_aside_outlasts_a_false_jump_…` and `headers_of_liars_push_no_other_…` in `swarm/tests/readiness.rs`.

**Cost.** The file can grow to its 1,024 headers over time. It is no longer written when a header merely grows old. A peer that has lost it stays without one for up to a retention, so another restart in that time leaves it unsure for a few slots again.

**What is left.** If the file is full, which takes 64 signers, the oldest go (`known_issue_n_ready3_…`). Such a peer is one of those that have lost part of their disks, in [W2](bug-W2-signing-twice-after-a-lost-disk.md).
