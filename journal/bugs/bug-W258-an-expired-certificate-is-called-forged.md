# W258: a node that lacked a retained set called older certificates forged

**Who found it.** The test of the operator's tools.

**How it showed.** A node that had been away, and was given only the set in force, answered 422 for true certificates of expired slots.

**The cause.** It took its own set for the oldest retained slot to be the one that peers had named. With a set missing, that was a much older one.

**The fix.** While a retained set is missing, no expired slot counts as named, and the answer is "ask again".

**Tests.** `test_a_node_that_lacks_a_retained_set_calls_no_older_certificate_forged`.
