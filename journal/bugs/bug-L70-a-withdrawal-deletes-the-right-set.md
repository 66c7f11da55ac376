# L70: a withdrawal deleted the right set at other nodes

**Found by** the last test of custody.

**How it showed.** Two of four withdrew a wrong set. The others then deleted the right one of that slot.

**Cause.** The fix of W169 also dropped the chain's sets, and a withdrawal names only a slot.

**Fix.** That part is undone.

**Test.** Its script.

**Cost.** W169 is open again.
