# W78: a follower that lacked a set called a true certificate forged

**Found by** the test of clients and connectors.

**How it showed.** A follower and one of its two upstreams were late with a set. The follower was not ready, and still said 422.

**Cause.** It counted as outvoted only if all its upstreams differed, and verification asked nothing else.

**Fix.** That of [W45](bug-W45-certificates-judged-by-an-old-set.md): only an upstream that has caught up can name its set.

**Tests.** W45's, and `tests/run --bug W78`.

**Cost.** That of W45.
