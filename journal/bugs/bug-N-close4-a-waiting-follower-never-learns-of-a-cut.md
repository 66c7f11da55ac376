# N-close4: a follower whose chain waits never learnt that its upstream was cut off

**Who found it.** A tester, in the mend of N-reach5.

**How it showed.** With told slots, a follower's only upstream was cut off, and its chain waited in that slot. It stayed ready, and gave 404 for the slot's certified header for the 30 s of the cut. The upstream gave 503.

**The cause.** An upstream says that it lacks headers only in its answer to a Sync. A follower leaves the live heights out, and asked nothing while it had all the others.

**The fix.** It sends that Sync at every look, which is every 2 s, even if it lacks nothing.

**Test.** `nor_does_it_while_its_chain_waits_in_a_slot`, in `follower/tests/rounds.rs`.

**What it cost.** One small question and answer every 2 s for each follower.
