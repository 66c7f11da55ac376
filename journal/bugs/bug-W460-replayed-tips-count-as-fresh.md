# W460: replayed tips counted as fresh

**Found by** a reading of what strangers can cause.

**How it showed.** In the tips' test network, a relay recorded 20 s of tips, fell silent for 4 s, and played them back a minute later. Its follower had a quorum again, and went back to the old slots. It was not shown on real processes.

**Cause.** After a silence any older tip was taken, since a signer's clock may go back. Nothing compared a tip's time with the present.

**Fix.** A tip counts if it came on its signer's link, or is within 6 s of the present. [The options](../dating-relayed-tips.md).

**Test.** `replayed_tips_take_no_follower_back_and_start_none`, and `a_follower_with_a_wrong_clock_dates_…` for the cost.

**Cost.** A follower with a wrong clock that has never had links to most of its upstreams gets no relayed tips.
