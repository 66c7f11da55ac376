# T2: confirmed items must travel again, on a spent cap

**How it showed.** With `ahead` and no liar, blocks took 6.4 to 7 s. Confirming a blob releases the part of the cap that was kept for sending its bytes again,
and there were four ways to need them again all the same.

| cause | fix | test |
|---|---|---|
| With 65 bytes after each item, the maker turned a good recipe down for the sake of empty caches, and found no other | It goes back to the last one that the cap affords | `items_that_went_ahead_keep_their_recipe_whatever_stands_between_them` |
| A node confirmed a blob that its cache then refused | It confirms on `Input::Kept`, when the cache has the items | `items_that_no_cache_takes_are_not_confirmed_and_leave_their_block_its_cap` |
| Of two items that overlapped the finder kept the first, so one of 16 bytes hid all the rest | The longer is kept, and items that went ahead have a search of their own | `no_other_item_hides_those_that_went_ahead` |
| A misleading transaction overdrew the finder's ration, and it skipped the item that came next, however long | If the search for items that went ahead has skipped, it is made again, and each item pays for its own false leads. Hiding one takes twice its length in the block | `misleading_items_that_went_ahead_hide_no_other` |
| The holes of a few unconfirmed blobs of small items spoiled nearly every strip, and parity for them spent the cap | A block that cannot afford to go plainly finishes those blobs first | `items/small-items-and-a-withholder`: 2 of 20 seeds broke, and now none |

**Cost.** `Output::Items` names the blob and not only its slot, and a driver must answer it. A block that has both kinds of item is searched twice, which was not timed. With long gaps
between items that went ahead, a node with an empty cache now downloads the recipe and the block. `ahead-storm-64` moved by −7 ± 26 ms on 6 paired seeds (simulated).

The second search runs on one core. With 250,000 items that mislead at every byte of 16 MB, both searches took 0.14 s.

**What is left.** A node of an earlier build confirms as it did. And if most nodes lose their caches after they have confirmed, the block waits for the cap to end. `known_issue_t2_…` shows it.

A block that comes from a draft has had every byte sent once, in a blob or in the recipe, and the loss can come after that. Its k chunks must then follow. With 5% loss the two take 2 × 1.09 / 0.95 = 2.29 times the block
with no margin at all, and the allowance of 2 MB is 2.27. With a third lying the chunks alone take 1.65. So the deadline is sure only if the cap is kept for a plain block, and then little can go ahead.
That was tried, by releasing less for each confirmed byte (12 validators, 2 MB, simulated; a plain block takes 1.7 s):

| released | every cache is lost, 5% loss | none is, no loss | none is, 5% loss |
|---|---|---|---|
| 1.75, as it is | 7.8 s | 0.25 s | 0.30 s |
| 1.2 | 6.9 s | 0.24 s | 0.88 s |
| 0.9 | 2.2 s | 1.05 s | 1.34 s |
| 0.5 | 2.2 s | 1.30 s | 1.44 s |

A second reader let only some caches lose their items (2 MB, 5% loss, one seed each, simulated). Among 12 and 40 validators the block took 2.3 and 2.5 s when just under half did, 2.8 and 3.2 s
when about three quarters did, and 3.7 and 3.4 s when all but one did.

Of the releases in the table, none keeps the 2 s, and those that come near take four times as long for every block. A chain that cannot bear this should not call `ahead`.

A third reader tried the other way to make room: blobs with no margin, so that more of the cap is left (`limit.margin` and `limit.per_loss` at 0). With every cache lost the block still took 7.5 s with 5% loss, and 6.4 s with none, from 7.9 and 6.6.
With no cache lost and 5% loss it took 1.2 s. That is no proof for 5% loss. From 10% on there is one for this code, since 2 × 1.09 / 0.9 is over 2.4. Writing items to disk before they are confirmed would cover restarts, and was not tried.
