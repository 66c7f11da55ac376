# W175: many readers at once are told *missing* of empty slots

**Found by** the test of the proposer's word.

**How it showed.** With 48 readers at once, half were told *missing*. The proposer's signed word had caused this.

**Cause.** A node kept 16 words of each proposer, so a reader's word was gone before it looked.

**Fix.** It keeps 1,024.

**Test.** Its script, and `many_readers_at_once_have_the_proposers_word`.

**Cost.** Up to 90 kB for each proposer that is asked about.
