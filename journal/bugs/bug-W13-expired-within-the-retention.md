# W13: expired is said within the retention

**Who found it.** A tester.

**How it showed.** A get with a slot said expired at the age of 100 of 100, and 12 s into the default ten minutes of a fast chain. The next get returned the
block.

**The cause.** `Calendar::oldest_for_clients` was one short, and nothing looked at the promised time.

**The fix.** The bound is the retention. By default the slot must also have been passed ten minutes ago, in this process's running time; or else [peers must not
know the root](bug-W12-bytes-published-again-are-called-expired.md).

**Tests.** In `swarm/tests/debts.rs`: `a_block_is_not_expired_in_its_last_retained_slot_or_while_it_is_offered` and
`by_default_a_fast_chains_slot_is_expired_after_ten_minutes_or_if_no_peer_has_its_block`.

**What it cost.** With told slots and the default retention, a node that is under ten minutes old asks its peers before it says expired.
