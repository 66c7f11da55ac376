# N-lock6: a long backlog at a follower delays expired

**Closed** when custody and signing were rebuilt. [The review of the known issues](../known-issues-after-the-ledger.md) has its test or argument. The rest of this file is from before that.

**Who found it.** A tester, in the mend of [N-reach3](bug-N-reach3-expired-in-a-backlog-or-a-hop-further.md), whose cost it is.

**How it showed.** While one client read old blocks 32 at a time, most single gets of an expired block gave `catching_up`. A client that kept asking was told *expired* after 2 to 14 s.

**The cause.** The root waits in the backlog, of which one is asked for every 250 ms, by lot. Until its turn it cannot be told from a block that the upstream has. Its place goes when its request lapses.

**Not mended.** Undoing that mend would bring back a false *expired* for half of a backlog, which is worse than "ask again". Nothing else was tried.

**Test.** `known_issue_n_lock6_…`, in `follower/tests.rs`.
