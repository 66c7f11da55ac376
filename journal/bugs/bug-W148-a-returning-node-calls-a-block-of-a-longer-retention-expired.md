# W148: a returning node called a block of a longer retention expired

**Found by** the second test of custody and verdicts.

**How it showed.** A node that was away while the retention was lowered denied a block that its peers still owed.

**Cause.** That of L63. A follower also needed all its upstreams to state the term.

**Fix.** That of L63. A follower takes one upstream's word within that key's room for blocks on trust.

**Test.** Those of L63, and `a_follower_takes_a_longer_term_from_the_upstreams_that_are_up`.

**Cost.** A lying upstream can fill that room: about a thousand of the largest blocks, where 100 slots are retained.
