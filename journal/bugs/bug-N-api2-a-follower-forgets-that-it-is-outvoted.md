# N-api2: an outvoted follower says *missing* when its links drop

**Who found it.** A tester.

**How it showed.** A follower that lacked the set in force said `catching_up`. While its upstream restarted, it called a certified block missing.

**The cause.** Its standing was worked out afresh from the upstreams that were connected, and with none it came out well. A new link also began with slot 0 as the upstream's word.

**The fix.** It stays outvoted until an upstream agrees, and each upstream's last word on the slot outlasts its link.

**Tests.** `a_follower_that_is_outvoted_or_behind_stays_so_while_its_upstreams_are_silent`.

**What it cost.** Nothing.
