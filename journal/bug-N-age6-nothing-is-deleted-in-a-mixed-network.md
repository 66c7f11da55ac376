# N-age6: in a mixed network some nodes delete no supplied block (narrowed)

**Who found it.** A tester.

**How it showed.** A follower of `702784d` kept them, and so did a validator behind NAT whose peers with addresses ran `1192605`.

**The cause.** The follower waited for a slot that such an upstream never tells. The validator waits for a Tip.

**The fix.** The follower takes its upstream's Rosters for a greeting. The validator is left: on bare slots from under two thirds of the stake it would [lose data](bug-N-age1-a-lagging-peer-backed-a-replay.md).

**Tests.** `known_issue_n_age6_…`, in `swarm/tests/debts.rs`.

**What it cost.** Disk, until the validators with addresses are upgraded.
