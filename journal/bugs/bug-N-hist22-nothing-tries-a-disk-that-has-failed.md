# N-hist22: nothing tries a disk that has failed

**Closed** when custody and signing were rebuilt. [The review of the known issues](../known-issues-after-the-ledger.md) has its test or argument. The rest of this file is from before that.

**Who found it.** A random history (153031), after the fix of [N-hist13](bug-N-hist13-one-failed-save-stopped-a-refill.md).

**How it showed.** A disk failed for some seconds, and then worked. The chain stood still, and the node stayed unready for 30 s. Nothing was lost, and no answer was wrong.

**The cause.** A disk that has failed twice counts as failing for 30 s, or until a save succeeds. Nothing is fetched for custody meanwhile, so only a new block or a supply can end that sooner.

**It is open.** With a shorter time, an idle node would be ready beside a disk that still fails. A trial write would be a new mechanism, and a small one proves little of a disk that is nearly full.

**Test.** `known_issue_n_hist22_…`, in `swarm/tests/pace.rs`, which is expected to fail.
