# C65: a spare that has confirmed nothing is never safe to wipe

**Who found it.** The test of the operator's procedures.

**How it showed.** `swell drain` at a new spare timed out, and named no root.

**The cause.** A drain waited for the peers' lists, which a process on standby cannot read.

**The fix.** On standby it waits only for what its own disk shows.

**Tests.** `a_spare_that_has_confirmed_nothing_is_safe_to_wipe`.

**What it cost.** Nothing. A spare that still owes blocks cannot hand them over until it takes over.
