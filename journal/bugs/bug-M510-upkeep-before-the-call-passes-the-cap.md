# M510: upkeep just after a call to publish passes the cap

**Found by** the runs of `full-links` on separate machines.

**How it showed.** Four of 200 proposers among 1,000 sent up to 0.5% more than their cap.

**Cause.** The cap came into force when the network thread got the call. On a starved host up to 38 kB of upkeep left before that, and a loaded proposer then spent its whole credit. [The trace](../who-passes-the-cap.md) has the figures.

**Fix.** A credit also pays for the uncapped upkeep of the 250 to 500 ms before it.

**Test.** `upkeep_that_left_while_the_call_was_on_its_way_counts_against_the_cap`.

**Cost.** A proposer with much upkeep has up to three eighths less for it in the 6 s.
