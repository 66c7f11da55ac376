# M6: liars take turns at claiming a block

**How it showed.** Three keys of 16 kept a block from a node for over 45 s, with 12 honest holders.

**Cause.** Each chunk was asked of one holder at a time, the nearest, and a liar can seem near. One that ended its link within 400 ms earned no strike. After 1.5 s the fetch began again from nothing.

**Fix.** A starved fetch waits for nobody (`transfers/fetcher/rescue.rs`). It tries 4, 16, 64 and then 256 holders side by side, in an order that outlasts links, and each may owe only what it has earned by delivering.
Grants follow deliveries too, so claims do not thin them. The same attack now costs 3.7 s on real processes.

**Test.** `liars_that_take_turns_and_new_links_are_not_waited_out`, with 33 of 100.

**Cost.** Up to a batch of 16 chunks from each holder may come twice at the end.

**Weak point.** Liars that deliver an eighth of the block in each 0.6 s are not starving it, and so can add 4.8 s.
