# C175: both hosts of a key stay spares after an upgrade from format 5

**Found by** a reading of the journal, and shown by the test of one signature.

**How it showed.** The active node stopped under format 5, and left the key to its spare. The spare ended before it heard of that. After the upgrade neither signed.

**Cause.** Format 5 named the successor only in the release that the voters keep, in a form that format 6 did not read.

**Fix.** A spare's ticket after the migration is the name of its last process, so that release is now read as a handover to it. Either host may get the release, and the one that sent it repeats the handover in its beacons.

**Test.** `test_a_key_signs_after_an_upgrade_…` in `tests/regressions/signing/test_operating_spares.py`.

**Cost.** None. If no voter has the release, the key still needs `swell promote`.
