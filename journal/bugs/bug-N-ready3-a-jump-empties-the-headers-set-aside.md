# N-ready3: a false jump emptied the headers that were set aside

**How it showed.** It was found by reading, and then scripted. A peer had a block under a stand-in, with the proposer's header set aside. It was told a slot far ahead, and restarted in the right one.
It then vouched for that proposer without showing it the header. A proposer that had lost its disk could have signed the slot again on its word.

**Cause.** The file `aside` had only the headers of recent slots. After the jump none was recent, so an empty list was written, and the next start took it for whole.

**Fix.** Each signer's newest 16 headers that are no longer recent stay in the file. At first it was the newest 64 of all, and five liars could push out an honest one. So no move of the slot, told or by the clock, takes them from the disk; only later headers do.
A peer that had already lost the file wrote a whole one after the jump, and so forgot that it was unsure. It now writes none while it has any stand-in that may hide a header.

**Test.** `a_false_jump_does_not_make_a_peer_forget_…`, `a_header_that_was_set_aside_outlasts_a_false_jump_…` and `headers_of_liars_push_no_other_…` in `swarm/tests/readiness.rs`.

**Cost.** The file can grow to its 1,024 headers over time. It is no longer written when a header merely grows old. A peer that has lost it stays without one for up to a retention, so another restart in that time leaves it unsure for a few slots again.

**A full file** still lost headers, which took 64 signers. With too many recent ones there was no file, and after the jump an empty one. Liars could also push out the passed ones in the false slot.
Now no header leaves memory for its age, and the file has as many as fit: recent ones first, and of those each signer's newest, then each one's second, and so on. For a signer that has more, it notes the last slot that was left out.
After a restart the peer is unsure towards that signer alone, and only while that slot is in question. Beyond 4,096 notes the oldest become one for everybody.
Tests: `a_full_list_loses_no_header_…`, `a_peer_whose_list_has_had_no_room_…` and `liars_that_fill_a_peers_list_…`.

That costs up to 70 kB more in the file, which an earlier build takes for damaged if it has a note. Liars can no longer make a restarted peer unsure of everybody by filling it, unless they are thousands.
They can crowd out the older of an honest node's recent headers, or with over 1,024 keys its last. That costs it a turn only if it and peers with over a third of the stake all restart within a few slots of that block, which those peers hold under stand-ins.
