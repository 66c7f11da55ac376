# W433: a follower whose upstreams were gone reported no outage

**Found by** the test of the clients, on real processes.

**How it showed.** In a public network, such a follower was restarted. Its feed went on with live blocks, and had no line for the 39 between, long after they had expired.

**Cause.** As in [W431](bug-W431-a-standbys-feed-is-idle.md), slots expired only by a slot that an upstream had named. By the clock, only validators worked out where their peers were.

**Fix.** A follower that hears no upstream goes by its own clock.

**Test.** `tests/run --bug W433`.
