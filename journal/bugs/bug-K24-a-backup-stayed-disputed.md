# K24: a backup stayed `set_disputed` if a withdrawn epoch had been replaced in its slot

**Found by** the test of the operator's tools.

**How it showed.** With the right roster, the restored node signed nothing until the operator deleted `10.epoch`.

**Cause.** The roster had a set in that slot, so the disk's counted as confirmed, though it was another.

**Fix.** The disk's side of a dispute is dropped if peers have withdrawn it, and the start then begins again with the roster's.

**Test.** `test_a_backup_has_a_withdrawn_epoch_that_another_has_replaced`.

**Cost.** A start with a disputed set waits up to 3 s for peers.
