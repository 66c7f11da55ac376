# C196: a spare that lacks an epoch takes its key, and stops it

**Found by** the test that followed the manual.

**How it showed.** The active host restarted, and the spare took over and was outvoted. The sound host stood by.

**Cause.** A spare has no links, so it compares its sets with nobody. Nothing made a holder give the key back.

**Fix.** A holder that cannot sign for 3 s leaves the key to a spare that it hears: by the lease with a shared guard, and otherwise by the release and ticket of a clean stop. A spare still cannot tell that it lacks an epoch, since its twin's signed beacon has no room for a fingerprint.

**Test.** `test_a_spare_that_lacks_an_epoch_…` in `tests/regressions/operation/test_watching.py`, and `test_the_key_goes_back_…` in `tests/regressions/signing/test_yielding.py`.

**Cost.** The key loses its turns meanwhile. From the death of a disk to the spare's first block took 4.9 s with etcd and 8.4 s with `peers`, among 12 with three down and slots of 100 ms; and 6.6 and 11.9 s among four with slots of 6 s. Each was one run on a busy machine.
