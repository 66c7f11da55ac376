# C134: restarted keys without their spares and a new host wait for each other (open)

**Found by** the test of the fixes of S34 and S35.

**How it showed.** Two of four validators whose spares had died restarted cleanly, while a third was replaced on a new host after a crash. All four were up, but signing did not resume. Those fixes caused this.

**Cause.** A retired disk votes only if no voter answers as a spare. The new host answers so until it has its key, for which it needs one of them.

**Fix.** None. Start the spares again before such a restart.

**Test.** `tests/bugs/moves/restarted_keys_without_their_spares_and_a_new_host_wait_for_ever.py`.

**Cost.** None.
