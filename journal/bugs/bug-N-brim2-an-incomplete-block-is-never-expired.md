# N-brim2: a follower does not call an incomplete block expired

**Closed** when custody and signing were rebuilt. [The review of the known issues](../known-issues-after-the-ledger.md) has its test or argument. The rest of this file is from before that.

**Who found it.** A tester.

**How it showed.** A proposer died while it sent a block, and told slots then outran the default retention. The upstream said *expired* at once. Its follower said to ask again for as long as it was watched, which was 48 s. `1192605` did not.

**The cause** (by reading). A follower that has been shown a header does not say *expired*, whatever its upstream answers, and the upstream shows the one that it still keeps. That should end when the slot has had its ten minutes.

**It is open.** No mend was tried. Nothing is lost, and no answer is wrong.

**Test.** `known_issue_n_brim2_…`, in `follower/tests.rs`, which is expected to fail.
