# N-lock8: behind NAT, two lagging links pass for a cut

**Closed** when custody and signing were rebuilt. [The review of the known issues](../known-issues-after-the-ledger.md) has its test or argument. The rest of this file is from before that.

**Who found it.** A tester, in the mend of [N-gate1](bug-N-gate1-half-of-the-links-hid-a-cut.md), which brought it.

**How it showed.** Of seven validators one with an address was down, and the chains of two others were 15 slots behind. One behind NAT gave 503 for an unknown header a third of the time, in spells of about 6 s.

**The cause.** A Tip says "not backed" both of a node that is cut off and of one that lags. Two such answers in a row begin a cut.

**Not mended,** and nothing was tried. Telling them apart takes a further bit in the Tip. Undoing that mend would bring back 404 for certified headers, which is worse. Gets are not affected.

**Test.** `known_issue_n_lock8_…`, in `swarm/tests/debts.rs`.
