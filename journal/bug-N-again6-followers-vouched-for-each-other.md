# N-again6: two followers kept each other caught up

**Who found it.** A tester. It reproduced on `1192605`.

**How it showed.** Two followers each followed a validator and the other, and both their chains lagged by 398 slots. They were ready, said *missing*, and
their replay deleted a confirmed supply.

**The cause.** One upstream that has caught up is enough for a follower, which then told its own followers that it had. In a ring that word rested on itself.

**The fix.** A follower tells its own followers that it is unsure while the validators among its upstreams that have caught up are all beyond its live slots.

**Test.** `followers_in_a_ring_do_not_keep_each_other_caught_up_against_their_validators`, in `follower/tests.rs`.

**What it cost.** If the only validators that a follower hears all lie, its own followers need another upstream to be ready.

**What is left.** A ring in which no member hears a validator that has caught up still backs itself. To mend that, the word must say how far it is from a
validator's. Test: `known_issue_n_again6_…`.
