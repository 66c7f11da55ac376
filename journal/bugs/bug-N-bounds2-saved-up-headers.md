# N-bounds2: true headers that liars have saved up are checked all at once

Found by reading the fix of [C4](bug-C4-signature-checks-fill-the-network-thread.md).

**How it showed.** Liars can keep back two headers for each of their retained slots, and send them together as a block begins. Five keys had 1,120 checked at one instant, on the network thread.

**Cause.** A check that led to a new record was not charged.

**Fix.** It is now, to shares of its own (`catalog/checks.rs`): one in 2 s for each key, and 1,000 a second for all, of which 250 can be saved up. Beyond that a header goes unchecked, and comes again by Sync.
Free are the kinds of which there can be only a few: those of near slots, the node's own, the first for a root that a client waits for, and one answer's worth from each of the last four peers that were asked.
By arithmetic 333 keys can now have about 1,800 checked at one instant, where they could have 133,000.

**Tests.** In `swarm/tests/bounds.rs`: `true_headers_that_liars_have_saved_up_…` and `saved_up_headers_keep_out_no_answer_…`.

**Cost.** During such a flood, evidence of an old equivocation is dropped if its sender has brought other old headers in the last seconds.

**Weighed, and not built.** Charging them as other checks drops the answers to an honest node's Sync. Declining their packets holds up the Announces behind them. A queue would need a bound of its own.
