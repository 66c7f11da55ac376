# N-lock7: in a chain's first slots a follower never learns of a cut

**Closed** when custody and signing were rebuilt. [The review of the known issues](../known-issues-after-the-ledger.md) has its test or argument. The rest of this file is from before that.

**Who found it.** A tester, in the mend of [N-close4](bug-N-close4-a-waiting-follower-never-learns-of-a-cut.md).

**How it showed.** A follower's chain waited in slot 1, and its upstream was cut off. It gave 404 for a certified header, where the upstream gave 503. In slot 5 both gave 503.

**The cause.** A follower's Sync is about the heights before the live ones. While there is none it sends no Sync, and only the answer tells of a cut.

**Not mended,** and nothing was tried. It ends as soon as the chain's first height is no longer live.

**Test.** `known_issue_n_lock7_…`, in `follower/tests/rounds.rs`.
