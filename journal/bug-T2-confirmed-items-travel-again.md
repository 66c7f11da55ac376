# T2: confirmed items must travel again, on a spent cap

**How it showed.** With `ahead` and no liar, blocks took 6.4 to 7 s. Confirming a blob releases the part of the cap that was kept for sending its bytes again,
and there were four ways to need them again all the same.

| cause | fix | test |
|---|---|---|
| With 65 bytes after each item, the maker turned a good recipe down for the sake of empty caches, and found no other | It goes back to the last one that the cap affords | `items_that_went_ahead_keep_their_recipe_whatever_stands_between_them` |
| A node confirmed a blob that its cache then refused | It confirms on `Input::Kept`, when the cache has the items | `items_that_no_cache_takes_are_not_confirmed_and_leave_their_block_its_cap` |
| Of two items that overlapped the finder kept the first, so one of 16 bytes hid all the rest | The longer is kept, and items that went ahead have a search of their own | `no_other_item_hides_those_that_went_ahead` |
| The holes of a few unconfirmed blobs of small items spoiled nearly every strip, and parity for them spent the cap | A block that cannot afford to go plainly finishes those blobs first | `items/small-items-and-a-withholder`: 2 of 20 seeds broke, and now none |

**Cost.** `Output::Items` names the blob and not only its slot, and a driver must answer it. A block that has both kinds of item is searched twice, which was not timed. With long gaps
between items that went ahead, a node with an empty cache now downloads the recipe and the block. `ahead-storm-64` moved by −7 ± 26 ms on 6 paired seeds (simulated).

**What is left.** If most nodes lose their caches after they have confirmed, the block still waits for the cap to end. Transactions that go ahead and are made to mislead the finder
can still make it skip others, in proportion to their number. A node of an earlier build confirms as it did.

A second reader had every node lose what it had confirmed: blocks took up to 7.3 s, with the cap kept. `known_issue_t2_…` shows it.
