# N-lock1: followers of each other never learnt that their validator was cut off

**Who found it.** A tester.

**How it showed.** Two followers each named one validator and the other follower. That validator was cut off and gave 503 for certified headers, and both gave 404.

**The cause.** Any upstream that does not say that it may lack headers passed for a source of them. Each was the other's, so neither ever said it.

**The fix.** A source's Standing must have come through fewer followers than the one that this node passes on. So no ring is its own source.

**Test.** `nor_while_its_validator_is_cut_off_and_no_follower_has_a_better_one`, in `follower/tests.rs`.

**What it cost.** With slots by the clock, a follower whose nearest upstreams are cut off gives 503 for an unknown header, even if a further one has all. Blocks still come from that one.
