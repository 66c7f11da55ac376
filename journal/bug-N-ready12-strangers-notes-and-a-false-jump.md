# N-ready12: strangers' headers and a false jump can make a peer unsure of everybody (open)

**How it showed.** Scripted, from the file `aside` on. The file had 4,096 notes of strangers' headers for a far slot. The peer's clock was beyond that slot when one more note was made, and was then put right.
The peer was unsure of a validator that had signed none of them, and would be of every one until that slot. So it vouches for nobody, and a node that starts and needs its word withholds its first slots.

**Cause.** [N-ready10](bug-N-ready10-strangers-put-everybody-in-doubt.md) merges only notes of earlier slots into the one about every signer, and in a false slot these seem earlier.

**Why it is open.** No mend has been tried. To drop the notes could let a slot be signed twice, since the strangers may be validators of the slots that were passed. To keep them all has no bound.

**Test.** `known_issue_n_ready12_…` in `swarm/tests/readiness.rs`.
