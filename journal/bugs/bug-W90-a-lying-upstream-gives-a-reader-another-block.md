# W90: a lying upstream gives a follower's reader another block

**Who found it.** The test of the fixes to expiry.

**How it showed.** While the honest upstream was down, the other listed its own header for an unnamed past slot. A reader of that slot got another slot's bytes.

**The cause.** The fix of W34 accepted a header that all *live* upstreams list.

**The fix.** All configured upstreams must vouch for it.

**Tests.** `a_follower_accepts_an_unnamed_header_only_from_all_its_upstreams`.

**What it cost.** While an upstream is down, a follower says "ask again" of past slots whose proposers it was never told.
