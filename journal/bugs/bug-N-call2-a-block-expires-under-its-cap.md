# N-call2: followers never get a block that expires before its proposer's cap ends

**Closed** by [the cap as a credit](../the-cap-as-credit.md). The rest of this file is from before that.

**Who found it.** A tester.

**How it showed.** With 100 slots of 50 ms retained, four followers of one validator never got its own blocks, and were told *expired*.

**The cause.** The cap leaves room for one or two followers. The others wait for it to end after 6.2 s, and the block expires after 5.

**The fix.** None was made. Sending sooner would break the cap, and a follower takes no block of a slot that has expired.
Refusing such a roster would stop networks that work, since it matters only to a follower with no other upstream.

**Tests.** `known_issue_n_call2_…`, in `follower/tests/proposer.rs`.

**What it cost.** Nothing.
