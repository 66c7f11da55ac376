# The key's own word

[Grants](grants.md) had voters guess what a holder could have signed, and each wrong guess got an exception. The guesses halted told chains (C112 to C114), and the exceptions signed twice (S25 to S30).

## The decision

**A voter that has not been told withholds all that its last holder could have signed. Only the key's own word replaces that guess.** That word is a `Past`, and voter and claimant apply it with one function. It has two sources:

- **A release is signed,** so one peer that has it is enough for all.
- **A disk that has won stores what its quorum withheld, and the last slot for which it had the key.** A voter whose link to an old holder ended well before that slot has nothing to add.

**A copy inherits nothing.** A copy that was made after a stop shows only that those processes have ended.

**No timer ends a doubt.** A process with a twin votes under three conditions, which `authority.rs` lists. No two sides of a partition can meet them with the same validators.

This removed `DOUBT_PATIENCE` and `is_outdated`, and a file from a clean stop no longer passes for the original.

## What it costs

| case | cost |
|---|---|
| two validators of four fail over, and a third is down | neither signs until one of those three hosts returns |
| three of four fail over at once | 22 s more than one does |
| every validator's active process crashes, and stays down | no spare takes over until its directory is emptied |
| three of four have silent spares, and the fourth is down | they stop until any of those four hosts returns |
| with told slots, every peer stops cleanly | the node signs no later slot. It could for 20 s before |
| a stop with told slots | a round trip, or 0.4 s beside a silent peer |
| a directory is copied to a new host, among three | it needs both peers, as an empty one does |

## What failed

- **A mark that the holder sends with each signature.** A holder that is cut off signs on, so the mark bounds nothing when it matters.
- **Each voter takes its grant back as it stops.** It was built. A proposer then stopped as soon as half of its peers had, which P31 forbids. Now only the last voter gets the key, as a release.
- **Giving each twin half of its validator's vote.** By reasoning it is safe with no further rule. But the halves can never be joined again, so validators that fail over one after another halt.
- **A new disk that never votes before it has its own key.** A spare and a wiped peer then waited for each other. It now refuses only until it has asked, or while a voter says that its key is held.
- **Making the crate smaller.** It grew by about 800 lines. The signs of sockets and files stay: to its voters, a crash looks just like a cut that is followed by a restored backup. The chain must go on in the first, and must not get the slot in the second.

Public seats for large sets were not built. Both twins would need them, so every proposer would dial 64 voters under its upload cap.

## The checks

`crates/signing/tests/signer/histories.rs` runs random histories of moves, backups and absent voters among four. It demands one signature for each slot, and after clean stops that no slot is lost.
It was written after the rule. It finds the halts of the old code, and found one in the first draft. It does not find S25 to S30, which have tests of their own.

## What is left

Beside [the earlier rows](grants.md#what-is-left), these pairs of runs look the same:

| it must | so it also |
|---|---|
| refuse a slot that the old host signed alone, after every voter had crashed, or had stopped within that slot | loses that slot if the old host signed nothing |
| sign after a crash | signs if a backup was copied over the old files, which keeps their times of birth. A label on the directory has since told most of those apart (S39) |
| sign after a reboot | signs from a snapshot on a clone that has the same hardware addresses |
| start a new network | lets new disks, or old hosts that have all been replaced, grant each other their keys in a partition |
