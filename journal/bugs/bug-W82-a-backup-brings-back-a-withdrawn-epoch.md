# W82: a backup brings back a withdrawn epoch (open)

**Found by** the test of the operator's tools.

**How it showed.** A restored node signed in another's turn, and was then outvoted until the epoch's file was deleted.

**Cause.** A withdrawal leaves no trace, and a start takes every set on the disk.

**Why it is open.** Only peers can tell this from an old roster that was put back, and a running node cannot drop a set. No code was tried.

**Test.** Its script, which is expected to fail.
