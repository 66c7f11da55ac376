# N-seal5: a signer with a later set counted as soon as its link or that set had ended

**Found by** a tester.

**How it showed.** A proposer lacked a set. Its two signers had it and said so, and there was rightly no certificate. Then they stopped, or went on into a further set, and it certified with 2 of 103 of the stake.

**Cause.** A link's receipt was weighed by its present word, which goes with the link and lists no set that has ended.

**Fix.** Each block's certifier keeps the word. It ends only when the proposer has that set, or the peer lists another for the same slot.

**Tests:** `a_word_of_a_later_set_outlasts_its_link_…` in `swarm/tests/readiness.rs`, which had asserted the opposite, and `a_word_of_a_later_set_stands_when_…` in `names.rs`.
