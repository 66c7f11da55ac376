# N-ready10: strangers' headers could make a peer unsure of everybody, for as long as a liar chose

**How it showed.** Scripted, from the file `aside` on. The file had 4,096 notes of strangers' headers for a far slot. After a restart one more note was made, and the peer was unsure of every validator until that slot.
A liar would need a peer that fetches over 5,000 blocks under stand-ins, and would have to be the first to show a header for each.

**Cause.** Too many notes are merged into one about every signer. The list for the disk refused that for a slot that is still in question, but the notes in memory did not.

**Fix.** Only notes of earlier slots are merged, in both places. The others come from the disk alone, so memory has 4,097 at most.

**Test.** `notes_of_strangers_headers_in_a_far_future_…` in `swarm/tests/readiness.rs`.

**Cost.** None.
