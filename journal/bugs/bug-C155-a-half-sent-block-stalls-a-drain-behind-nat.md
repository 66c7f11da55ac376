# C155: a half-sent block stalls a drain behind NAT (open)

**Found by** the test of the fixes to custody.

**How it showed.** A proposer died while it sent a block. Three of the other four validators were behind NAT. All four had the same chunks, but the drain of one behind NAT did not end in 90 s. This is C141 by another route.

**Cause.** `Keeper::name_parts` names a part only on links. Offers also go as letters, and parts do not.

**Test.** `tests/bugs/run C155`.
