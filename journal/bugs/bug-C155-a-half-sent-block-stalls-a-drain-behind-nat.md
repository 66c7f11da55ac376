# C155: a half-sent block stalls a drain behind NAT

**Found by** the test of the fixes to custody.

**How it showed.** A proposer died while it sent a block. Three of the other four validators were behind NAT. All four had the same chunks, but the drain of one behind NAT did not end in 90 s. This is C141 by another route.

**Cause.** `Keeper::name_parts` names a part only on links. Offers also go as letters, and parts do not.

**Fix.** They now do.

**Test.** Its script, and `a_drain_hands_over_a_part_by_letter`.

**Cost.** A signature for each such part and confirmer, every second.
