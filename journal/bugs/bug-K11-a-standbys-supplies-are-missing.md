# K11: supplies on a standby were called missing

**Who found it.** The test of drains.

**How it showed.** Gets of four blocks of 16 MB ended after 12 s, on loopback.

**Cause.** A standby dropped the 17th request of a tick, which was repeated 0.5 s later. A peer had one request under way, asked about eight roots a second, and forgot the answers that came during a pull.

**Fix.** Requests wait instead. A pull has up to eight under way, and one after a loss. Offered blocks are queued, and a peer that knows of a standby asks it about more roots.

**Tests.** `a_standbys_supplies_come_within_twelve_seconds`: large blocks, many small ones, a round trip of 250 ms, and loss.

**Cost.** With no `max_up_mbps`, a standby sends each of its four peers up to 32 MB a second.
