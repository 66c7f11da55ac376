# N-ready12: strangers' headers and a false jump can make a peer unsure of everybody (mended but for later validators)

**How it showed.** Scripted, from the file `aside` on. The file had 4,096 notes of strangers' headers for a far slot. The peer's clock was beyond that slot when one more note was made, and was then put right.
The peer was unsure of a validator that had signed none of them, and would be of every one until that slot. So it vouches for nobody, and a node that starts and needs its word withholds its first slots.

**Cause.** [N-ready10](bug-N-ready10-strangers-put-everybody-in-doubt.md) merges only notes of earlier slots into the one about every signer, and in a false slot these seem earlier.

**Fix.** A merge now records, for each validator of the sets that are held, the last slot that it has taken of that validator's own notes. The note about every signer counts for it only that far.
One that was not on the last such list starts from the earlier note about every signer. No note is dropped, so whoever had a header left out is in doubt for as long as before.

**Tests.** `strangers_notes_and_a_false_jump_put_no_validator_in_doubt` and those after it in `swarm/tests/readiness.rs`, `no_signer_is_cleared_of_a_slot_that_was_noted` in `catalog/sync/answers.rs`,
and `the_cleared_signers_come_back_…` in `crates/lab/tests/storage/aside.rs`.

**Cost.** Once notes have been merged, an entry for each validator in memory and in the file `aside`. An earlier build reads those as notes, and doubts everybody as before.
If that makes over 4,096 that it cannot merge, it deletes the file, as it would any such list.

**The fix's own bug.** A merge went through every set that was held, on the network thread, and liars can cause merges. With 256 sets of 10,000 that took 0.5 s, and 2 s if no two shared a key.
It now looks at the newest 65,536 places, and any other validator stays in doubt as before the fix. Test: `a_merge_looks_at_few_validators_…`.

**What is left.** A validator of a set that the node is given after the merge is still in doubt until the far slot. It may be one of those strangers: to forget them could let a slot be signed twice, and to know them all has no bound.
After a restart so are those for whom the file had no room. It has room for 10,000 beside few headers, and for over 2,500 beside 1,024. Test: `known_issue_n_ready12_…`.
