# W215: a follower with no chain judged by a withdrawn set

**Found by** the test of the operator's tools.

**How it showed.** The validators withdrew a coming epoch that the follower had taken from tips. After the next epoch it called true certificates of those slots forged.

**Cause.** Those of [K25](bug-K25-a-follower-kept-a-withdrawn-set.md) and [W214](bug-W214-a-past-draft-of-a-set.md).

**Fix.** Theirs.

**Test.** `test_a_follower_with_no_chain_judges_by_no_withdrawn_epoch`.

**Cost.** None beyond theirs.
