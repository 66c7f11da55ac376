# W126: a wiped node denies a named header (open)

**Found by** the random histories.

**How it showed.** After over a third of the stake had lost their disks, a wiped node said 404 of a certified block whose proposer it was not told.

**Cause.** Not traced.

**Why it is open.** The cause is not known.

**Test.** History 9 has shown it. CI plays the histories with `--open W126`.
