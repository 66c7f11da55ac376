# W168: a plain upgrade called a retained supply's slot expired

**Found by** the test of the fixes of retentions and supplies.

**How it showed.** Slots before the oldest published block were expired, whatever the retention.

**Cause.** The attempt at W155 guessed which slots had been deleted.

**Fix.** That attempt is undone.

**Test.** Its script.

**Cost.** W155 is open again.
