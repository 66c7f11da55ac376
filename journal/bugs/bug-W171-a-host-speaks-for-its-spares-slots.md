# W171: a host that returns calls its spare's block abandoned

**Found by** the test of the proposer's word.

**How it showed.** The spare had published while the host was cut off, and was then cut off itself.

**Cause.** A process spoke for every slot since its start, unless it had met its twin.

**Fix.** It leaves out the slots that began while it had no link, or was paused. A host that kept a link to a minority still speaks for them.

**Test.** Its script, and `a_host_that_returns_does_not_speak_for_the_slots_of_its_absence`.

**Cost.** Those slots end with *missing* if they are empty.
