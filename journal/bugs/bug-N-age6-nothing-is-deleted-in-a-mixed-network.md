# N-age6: in a mixed network some nodes delete no supplied block

**Closed** when custody and signing were rebuilt. [The review of the known issues](../known-issues-after-the-ledger.md) has its test or argument. The rest of this file is from before that.

**Who found it.** A tester.

**How it showed.** A follower of `702784d` kept them, and so did a validator behind NAT whose peers with addresses ran `1192605`.

**The cause.** The follower waited for a slot that such an upstream never tells. The validator waits for a Tip.

**The fix.** None. Counting on bare slots was tried for both, and lost data: at the [validator](bug-N-age1-a-lagging-peer-backed-a-replay.md), and at the [follower](bug-N-more4-a-follower-of-702784d-counted-its-own-replay.md).
So a follower of `1192605` now keeps them too. An earlier release says the same whether it replays or not, and the debt wins.

**Tests.** `known_issue_n_age6_…`, in `swarm/tests/debts.rs` and `follower/tests.rs`.

**What it cost.** Disk, until the validators with addresses, or one of the follower's upstreams, are upgraded. Until then it keeps each block that was supplied, or fetched without its proposer's header.
Supplies of blocks that are not live get 409 once their room is used up. Other blocks go as usual, and slots by the clock are not affected.
