# W434: on an outrun chain, the feed passed the blocks at the edge of the retention

**Found by** the test of the clients, on real processes.

**How it showed.** A validator was down for over ten minutes. Two certified blocks lay between its outage and its next block, and forty if its peers had restarted.

**Cause.** The heard slots began where peers said that blocks had aged or been deleted. Both lag behind the lists, which leave a block out as soon as its time is over.

**Fix.** After a long absence, the outage lasts until the first header that peers have listed, or the first slot that is retained by slots alone.

**Test.** `on_an_outrun_chain_an_outage_lasts_until_the_first_listed_header`.

**Cost.** Such an outage can name empty slots that are still retained.
