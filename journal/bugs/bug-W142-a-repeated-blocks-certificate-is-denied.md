# W142: a repeated block's certificate is denied

**Found by** the test of the fixes to sets and clients.

**How it showed.** A node that lacked a slot's set said *missing* for its certificate, if a later slot had the same bytes.

**Cause.** It asked whether it knew the headers only if the root had none at all.

**Fix.** A call that names a slot asks about that slot.

**Tests.** Its script.

**Cost.** None.
