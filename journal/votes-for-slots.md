# Votes for slots

[One signing rule](one-signing-rule.md) kept two processes of a key apart with leases. A slot outlasts a lease, a suspend stops its clock, and a partition gives each process one of its own.

## The decision

**Each peer's link is a vote.** A peer has one link to a key, and names its slot in every answer. So it can give the process on that link the slots between its first answer and its latest,
and two links never get the same slot. A process that has met a twin signs only what a majority has given it. This needs no new message, no write and no timer.

**The voters are public.** Two secret samples can miss each other, and two thirds of the stake can be mostly the key's own. So the voters are the other validators with an address, or 64 of them, drawn by stake from the keys alone.

**Only an echo makes a process need votes.** A liar could replay a plain beacon of an earlier process, and so make a node with no twin depend on a majority.

**By the clock, a start gives up the slots that it could have signed.** It keeps them if everybody answers and its disk looks current, and in a chain's first slot.

## What it costs

| after | by the clock | with told slots |
|---|---|---|
| a takeover | the current slot and the next, or 3 s of slots | the current slot |
| a restart, with everybody up | nothing, up to 128 validators | nothing |
| a restart, with somebody away or in a larger set | as for a takeover | up to 3 s; in a larger set, the time to dial two thirds |
| an emptied or restored disk | as for a takeover | as for a restart |
| each block, beside a spare | nothing | it waits until most peers have its slot, and a round trip |

A node that restarts where it reaches neither most of the others nor two thirds of the stake now signs nothing. A key with a spare stops while half of its voters are away.

## What failed

- **Refusing, after a takeover with told slots, all that the twin could have signed early.** That is up to 3 s of slots, in a chain that may be standing still. So there a twin does not sign early.
- **Calling a chain new if no witness has seen a block.** Liars' headers then took its first turns. Only the key's own headers count.
- **Dating a start by the witnesses' first answers.** A validator that was admitted late lost its first turn. Their slots are now counted back to the start.
- **Letting the active process always win.** With one peer left it could not sign, and kept on standby a spare that reached the rest. It now gives way after 6 s.

## What was left

Votes do nothing for twins that have not met, and a restart forgets them. [Grants](grants.md) came next.
