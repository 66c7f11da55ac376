# W83: a reload takes a foreign epoch

**Found by** the test of procedures.

**How it showed.** Once the first epoch had expired, a reload took an epoch of another network's roster.

**Cause.** The file was compared only with the sets in memory.

**Fix.** It is compared with the disk's sets too, and must share an epoch or a validator with the node.

**Test.** `reloads::an_expired_epoch_still_shows_another_networks_roster`.

**Cost.** A reload reads up to 32 sets from the disk.
