# N-close4: a follower whose chain waits never learns that its upstream is cut off (open)

**Who found it.** A tester, in the mend of N-reach5.

**How it showed.** With told slots, a follower's only upstream was cut off, and its chain waited in that slot. It stayed ready, and gave 404 for the slot's certified header for the 30 s of the cut. The upstream gave 503.

**The cause.** An upstream says that it lacks headers only in its answer to a Sync. A follower leaves the live heights out, and asks nothing while it has all the others.

**Not mended,** and nothing has been tried. The upstream could say so unasked, and the follower would then have to ask until that is taken back.

**Test.** `known_issue_n_close4_…`, in `follower/tests/rounds.rs`.
