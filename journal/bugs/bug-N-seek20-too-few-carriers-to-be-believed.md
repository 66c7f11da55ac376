# N-seek20: a client behind NAT got no block over a lowered limit if few validators had an address

**Who found it.** Reading the code, beside [N-fill4](bug-N-fill4-no-carrier-takes-a-block-over-the-limit.md).

**How it showed.** Three of four had no address, and two of them held a block from before the limit was lowered. The third's client never got it (scripted).

**The cause.** A client gets such a block once over a third of the stake has sent its header. Only links can send one, and here they held a quarter.

**The fix.** A carrier that has taken the block checks and passes on its leads' stand-ins. The signer of a valid stand-in counts as a witness, since an honest node signs none for a block that was never within the limit.
A proposer's own signature does not count.

**Tests.** `so_it_does_if_only_one_validator_has_an_address` and the two after it, in `swarm/tests/errands.rs`.

**What it cost.** One more check of a signature for each header over the limit whose root a client waits for.
