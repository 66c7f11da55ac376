# C41: a disk that dies during a drain blocks that node's next drain

**Who found it.** The test of the operator's procedures.

**How it showed.** No peer took one small block in 70 s.

**The cause.** The jobs for the first drain's lost blocks filled that key's room for offers until they expired.

**The fix.** A job takes no room once it has failed, or once its offer has not been repeated for 12 s. In the latter case it is not fetched either.

**Tests.** `offers_of_a_disk_that_has_died_hold_up_no_later_drain`.

**What it cost.** A liar gains four jobs every 12 s, within its key's room.
