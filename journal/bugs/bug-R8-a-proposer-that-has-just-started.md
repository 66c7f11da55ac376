# R8: a proposer that has just started

Its wait for its peers' answers is in [W2](bug-W2-signing-twice-after-a-lost-disk.md) and [N-ready1](bug-N-ready1-a-rich-node-was-not-cleared-to-sign.md).

**A clock that was ahead: impossible.** The node has signed a block for a slot that is still to come, and that header may have left. Another block in that slot would be a second root, which it must never sign.
Its other turns are not lost: `turns_taken_in_a_false_future_lock_out_nothing_else`.

## A lost guard: open

The store does not know the slot. So it refuses the next one that it is asked for and 8 more, even 1,000 slots after anything that it can have signed.

**Tried, and undone.** Once its peers had vouched for its slot, the node told the guard that slot, and the doubt was counted from there. A turn that came much later was then kept.
But the node then signs a next turn that it had already signed under a clock that was far ahead, if that block is on no disk, and the present rule refuses that turn. It also broke
the promise that a lost guard refuses the next slot asked (G33), and it could not help where the chain tells the slots and the blocks are lost too. A lost turn is the lesser harm.

**Test.** `known_issue_r8_a_lost_guard_…`, which is expected to fail.

## A block that is published again after a crash: open

It sends nothing for 6 s. The node may have spent its whole allowance before the crash, and keeps no record of that.

**Tried, and failed.** With a new allowance the block leaves at once. But a proposer of 2 MB among eight then sent 2,982 chunks before the crash and 2,984 after it, where k is 1,421 (scripted).
That is 4.2 times the block before proofs and framing, and 2.4 are promised. A part of an allowance does not help: the block needs 1.1 times its size, and the earlier process may have left nothing.

**Not tried.** A record of what has been spent, synced ahead of the seeds. It would put the disk on the path of every block. Nor could it help after a crash that came once 1.3 of the 2.4 had been sent in vain.

**Test.** `known_issue_r8_a_block_…`, which is expected to fail.

## Behind NAT: open, and a cost of W2's fix

Two validators behind NAT cannot link. If they hold over a third of the stake, such a node never has answers from two thirds, and withholds the two slots of each start. `702784d` published that block.

**Tried, and undone.** A node with no address left the others that have none out of the count. The block then came in 1.61 to 1.65 s, on three seeds on which it had never been signed (simulated).
But with half behind NAT, a lying third can be two thirds of the rest. By arithmetic they alone would then clear a wiped node to sign a second root, which is W2.
To wait for all that have an address would give its turn to one silent liar, and still not hear the signers of a certificate who are behind NAT.

**Not tried.** Signed answers that others carry between validators behind NAT. That needs a new message.

**Test.** `scenarios/known-issues/R8-a-new-proposer-behind-nat.toml`, which is expected to fail.
