# N-reach5: the follower of an upstream that was cut off called certified headers missing

**Who found it.** A tester.

**How it showed.** A validator lost the others and kept its follower. It gave 503 for the headers of that time, and the follower 404 for all 23.

**The cause.** A follower that had once been listed all doubted that only if it was out of touch or out of step itself. An upstream said that it may lack headers only together with some, and the follower then only asked again.

**The fix.** An upstream says so in every such answer. A follower calls no header missing while all its upstreams that answer have last said so.

**Test.** `it_calls_no_header_missing_while_its_upstream_is_cut_off`, in `follower/tests/rounds.rs`.

**What it cost.** Three bytes for each such question. The follower learns of the cut only when it asks about a height that is no longer live, which it does every 2 s.
