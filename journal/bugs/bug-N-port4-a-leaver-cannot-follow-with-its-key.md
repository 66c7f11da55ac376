# N-port4: the advice to make a leaver a follower left out the new key

**Who found it.** A tester.

**How it showed.** A validator that had left was restarted with `upstreams`, as the README advised. It refused to start, and said to restart it as a validator.

**The cause.** A follower refuses every set that has its key, as is promised. That includes sets that have ended, since it may be told their slots. The advice did not say so.

**The fix.** The README, the guide and the error now say that it needs a new key and an empty data directory.

**Test.** None: only words have changed.

**What it cost.** Nothing.
