# N-keep8: a validator that has left never says expired

**Closed by a change of definition:** only a get that names a slot [says *expired*](../../docs/guarantees.md#what-an-answer-means). The rest of this file is from before that.

**Who found it.** A tester, in the mend of W12.

**How it showed.** A leaver that ran beyond its retention said `catching_up` for good, to a get that named no slot, of a block that it once had.

**The cause.** *Expired* needs its peers' word that the bytes were not published again, and they no longer let it in.

**The fix.** None. On its own word it would bring W12 back. A get that names the slot is answered.
The same holds for a get that ends before the peers can answer. A short one waits 0.22 s for them, which since [N-keep15](bug-N-keep15-a-short-get-went-by-a-stale-time.md) is enough at a validator with near peers.
On four real nodes, a follower needed 0.5 s, and of 60 such gets at once a quarter were answered in 0.22 s: the questions share the budget of all searches.
A follower that is far behind needs the word of each upstream even with the slot, since the one that is down may be its only honest one.

**Tests.** In `swarm/tests/debts.rs`: `known_issue_n_keep8_…`, which are expected to fail. One more is in `follower/tests.rs`.

**What it cost.** A client must give the slot there.
