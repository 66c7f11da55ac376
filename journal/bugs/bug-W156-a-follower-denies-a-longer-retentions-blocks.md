# W156: a follower with one upstream down denied a longer retention's blocks

**Found by** the test of operators' procedures.

**How it showed.** A new follower called a slot expired whose block three of its four upstreams still owed.

**Cause.** That of W148.

**Fix.** That of W148.

**Test.** `a_follower_takes_a_longer_term_from_the_upstreams_that_are_up`.
