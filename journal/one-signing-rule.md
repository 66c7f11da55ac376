# One signing rule

This entry is written from the code of `crates/signing` and its commits. It has no measurements of its own.

## The problem

Chains slash for a second signature, and two ordinary acts brought one about.

- **Setting a node up again from the files of `swell init`.** Those included `key.unused`, a mark that let a new chain begin on one peer's answer. A copy of the mark made a used key pass for new.
- **Starting a spare with the same key.** Each connection replaced the other's. Both processes were ready, and both signed.

The decision to sign was also spread over Sync's witnesses, a jury, stand-in headers and the file `aside`, with exceptions for earlier releases.

## The decision

A node signs only if its synced guard shows that the slot is free, or holds this root. All else can only refuse more, so no peer and no bug in the evidence can make a sound disk sign twice.
[The guarantees](../docs/guarantees.md#6-one-signature) state the rule, and [the protocol](../docs/protocol.md#15-signing) its messages.

**Every start asks.** A restored disk looks sound, so the node cannot skip the question when its disk looks right. Any file that says "this key is new" can be copied, so there is none.

**A quorum, or else lose a turn.** Two thirds of the stake include a signer of every certificate. With fewer answers, the node refuses every slot that it could have signed before it started.
Waiting for the quorum instead would keep every restarted node from signing while a third is away. A new chain with told slots does wait, since a few peers that have seen no block cannot say how far it had come.

**Evidence is spans of signed headers.** Keeping every header for good is unbounded, and forgetting one lets its slot be signed again. A span is its first and last header, so a liar cannot invent one.
It can still pair an old header with one from a wrong clock. So one witness is believed only for a retention before a span's end, and the rest counts only if no more stake denies it.

**Twins elect one of themselves.** A peer's word that "your key runs elsewhere" would let any liar take a turn. So peers only carry beacons, and a process yields only to its own key's signature over its own fresh beacon.
The 3 s lease runs from when the loser sent that beacon, so a delay or a replay gains nothing.

**A pause voids the evidence.** Peers give a key's link to a second process after 1.5 s of silence. A process that has not run for 1 s therefore asks again. The difference covers a round trip.

**A set can name its last slot.** A node that lacks a later set sees just what it would see if there were none. Only the old set itself can say when it ends.
`swell init` names none, since its network would halt.

## What we got wrong

- **The election alone was not enough.** While a newer connection still replaced an older one, a spare took the active node's links. A key's second connection is now set aside.
- **A spare could gather a quorum while its twin lived.** After peers had restarted, it linked to them first, and signed slots that the twin had signed.
  An answer now says how long the witness has been running and linked to that key. After standby, the first answer that counts must come from a link that has lasted 7 s.
- **So could a process that had never stood by.** After a failover, the first node and all its peers were started together while the spare ran on. Both signed for 2 s, in 3 runs of 4.
  Three mends were weighed. Signing nothing once the last link has gone takes `publish` from every proposer that is cut off, and misses peers that crash and return before their links time out.
  Always waiting for a peer that has run for 7 s slows every restart of a whole network. We chose to wait only where a restarted peer shows a signature that this disk lacks, since only another process can have made it.
  A spare that has not yet signed anything leaves no such trace, so it remains a case of twins that a partition keeps apart.

## What is left

Three cases look exactly like honest ones: a lost record whose witnesses are all absent or lying, twins that a partition keeps apart, and a later set that nobody mentions. The guarantees state them as assumptions.

`crates/signing/tests/signer` tests the rule in virtual time. `scripts/signing-histories.py` and the `twins` and `copies` of `histories/` test it on real processes.
