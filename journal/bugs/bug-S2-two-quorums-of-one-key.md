# S2: a process had a quorum before it met its twin

**Found by** the test of signing.

**How it showed.** After a quick restart, beside peers behind NAT, or with a partial cut, both processes signed for about 2 s.

**Cause.** Both counted the key's own stake, so their quorums could share no peer. The active one needed only one peer to go on.

**Fix.** A start also needs most of the other validators that have an address, and a process with a twin needs their [votes](../votes-for-slots.md). With told slots a start waits up to 3 s for all of them. By the clock it gives up its first slots unless everybody answers. Two thirds of the stake do without that majority only after 10 s: with 3 s, the case behind NAT came back, since the proposer's cap held back the dials.

On busy cores a spare still signed before it reached its twin's last peer. It now waits out that twin's [grants](../grants.md). The script's first process now stops being ready, so it may start no spare. `a_spare_does_not_sign_beside_a_twin_that_has_one_peer_left` has the case.

**Tests.** `a_start_signs_nothing_before_it_has_tried_…` and `in_a_partition_only_the_twin_…` in `crates/signing/tests/signer/takeovers.rs`.

**Cost.** While a validator is away, a restart takes 3 s with told slots, and loses up to two slots by the clock.
