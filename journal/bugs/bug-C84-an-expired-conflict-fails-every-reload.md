# C84: an expired conflict fails every reload

**Found by** the test of the commands.

**How it showed.** A node that once took a draft of an epoch refused every reload after the draft had expired, and halted at its last slot.

**Cause.** W83's fix refused a file for any set on the disk that differed.

**Fix.** The newest epoch that both have decides whether the file is this network's.

**Test.** `reloads::an_expired_epoch_that_differs_refuses_no_roster_that_has_a_later_one_of_the_nodes`.

**Cost.** None.
