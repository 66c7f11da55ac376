# W514: a cut-off follower whose clock is ahead says *expired* (open)

**Found by** the last test of hosts and clocks, on real processes.

**How it showed.** A follower was cut off, and its clock was put an hour ahead. It called a block expired that had been certified three seconds before, in the slot that the caller named.

**Cause.** Not traced. It seems to compare that slot with its own, which no peer can contradict in a cut.

**Not fixed,** and nothing was tried.

**Test.** `tests/run --bug W514`.
