# Handing over a key

A validator with a spare must vote with one of its two processes only. [The key's own word](the-keys-own-word.md) let any clean stop make the spare's disk active.
So every disk that stopped had to retire, in case its spare had heard (S35). Retired disks then waited for each other (C134), and a disk that could not retire signed beside its spare (S36).

## The decision

**A disk has had the key only if a quorum has granted it, or its twin has handed it over.** A process hands over only to a spare that stands by, and only then does it retire.
Any other stop counts as a crash. The one exception is that a spare which hears of it need not wait if every validator answers.

## What failed

- **A handover by the last beacon alone.** On real nodes most of those were lost, since the peers' allowances were spent. The release now names the spare too.
- **Retiring a disk whose spare has stopped cleanly.** By reasoning, three of four could then not restart after an ordinary shutdown, and one more restart would bring S36 back.
- **Letting a retired disk's refusal count as an answer.** The search found a second signature beside a twin that takes itself to be alone.

## The search

`crates/signing/tests/signer/sites.rs` ends each of four validators in one of five ways, and starts their disks on two sides of a partition in every way.
While one validator has no spare, no key signs on both sides, but for the first two rows below. The hosts of either kind go on if every validator answers.

## What is left

| one side must sign | and looks the same when | test |
|---|---|---|
| A, B and C restart, and know of no living spare. D is down | their keys have gone to stopped spares or new hosts, beside D | `old_hosts_…` |
| A's new host has B and C, and D is down | B's new host has D and the old A, by the same rule | `crossed_hosts_…` |
| B's spare takes over with A and D, while C is down | B has C and a new host of A. That side must therefore wait, even if the others are dead | C127 |
| a spare gets a slot from a voter that then loses its disk | that voter is a joiner, and the spare is dead. So the active process loses that slot | `late_voter_…` |
