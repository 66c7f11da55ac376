# N-ready7: a peer vouched with an answer that it had given in a false slot

**How it showed.** Four real nodes. The proposer lost its disk in its slot. One signer of its certificate was down. The other had been told a false slot, and answered without the header.
It was then restarted in the right slot, with the header on its disk. The proposer signed a second root in 8 of 14 tries.

**Cause.** The asker noted only that a peer had once told its headers, and judged it by the slot of its latest answer of any kind.

**Fix.** The asker keeps the slot of the answer that had the headers. While that is beyond its live slots the peer does not vouch, and once the peer is back it is asked again, every 1.5 s at most.
That time counts from the last such answer, so other questions do not put it off. A peer whose slot has gone back tells the headers once more on the same link. `702784d` tells them each time.

**Tests.** `a_peer_that_was_ahead_when_it_told_…` and `a_peer_whose_clock_is_put_right_tells_…` in `swarm/tests/readiness.rs`. Two beside them show that a node that was merely behind asks no more, and that liars gain nothing.

**Cost.** One more question for such a peer. A liar can have itself asked no more often than by saying that it is unsure.
