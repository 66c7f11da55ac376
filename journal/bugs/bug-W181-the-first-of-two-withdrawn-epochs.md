# W181: a backup brings back the first of two withdrawn epochs

**Found by** the last test of custody.

**How it showed.** Its peers had new disks. The restored node signed in another's turn.

**Cause.** A new disk copies only the last withdrawal.

**Fix.** A node keeps and passes on every withdrawal that an honest peer names, as in [W169](bug-W169-a-withdrawn-epoch-by-other-routes.md).

**Tests.** Its script, and `a_withdrawal_names_every_set_and_spares_another_of_its_slot`.

**Cost.** None.
