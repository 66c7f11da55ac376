# N-age15: a young follower of 1192605 does not say expired

**Closed** when custody and signing were rebuilt. [The review of the known issues](../known-issues-after-the-ledger.md) has its test or argument. The rest of this file is from before that.

**Who found it.** A tester. It is what is left of N-last3.

**How it showed.** With told slots and the default retention, a get that names an expired slot says `catching_up` for ten minutes after the follower's start.

**The cause.** Such an upstream says neither how old a slot is nor whether its peers have the block.

**The fix.** None, but to upgrade an upstream. On its own word the follower would call a fast chain's blocks expired within their ten minutes.

**Tests.** `known_issue_n_age15_…`, in `follower/tests.rs`.

**What it cost.** Nothing.
