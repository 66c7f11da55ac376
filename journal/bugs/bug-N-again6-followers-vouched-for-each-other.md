# N-again6: two followers kept each other caught up

**Who found it.** A tester. It reproduced on `1192605`.

**How it showed.** Two followers each followed a validator and the other, and both their chains lagged by 398 slots. They were ready, said *missing*, and
their replay deleted a confirmed supply.

**The cause.** One upstream that has caught up is enough for a follower, which then told its own followers that it had. In a ring that word rested on itself.

**The fix.** An upstream's word names the followers that it has come through, and is void at each of them. So it always rests on a validator's.
A first mend only compared it with the validators that the follower heard itself, which left a ring that heard none.

**Tests.** `followers_in_a_ring_…` (two) and `heights_count_only_on_a_validators_backing_…`, in `follower/tests.rs`.

**What it cost.** A line of followers is 64 long at most. The followers of one that has lost all its upstreams are not ready.
