# N-fetch24: a block waits behind blocks that lack a chunk

**How it showed.** A client waits for several blocks that each lack one chunk of k, and then asks for a sound one of 2.9 MB. All share a downlink of about 10 Mbps, among 135 validators (scripted).
This is the longest wait that was seen, of three times of asking:

| hopeless blocks | true claims, before N-fetch23's fix | true claims, all seek them, now | the missing chunk is claimed too, before that fix |
|---|---|---|---|
| 4 of 2.9 MB | 2.3 s | 10.7 s | 10.4 s |
| 8 of 2.9 MB | 2.3 s | 16.8 s | 18.9 s |
| 4 of 11.5 MB | 2.3 s | 14.0 s | 15.7 s |

Behind 16 of 2.9 MB it took up to 22 s with true claims, and up to 30 s with false ones. Behind 40 of 0.36 MB or 150 of 45 kB it took 3.6 s at most.

**Cause** (by reading). Nothing tells a block that lacks its last chunk from a sound one until the rest has come, and overdue blocks that were asked for earlier share the downlink or go first.
One false claim could always start such a fetch. Since [N-fetch23's fix](bug-N-fetch23-scattered-parts-stay-apart.md) it also starts without one, above 128 validators, if most contacts seek the root.
With true claims that did not change, no chunk was fetched twice from the large blocks.

**Fix.** An overdue fetch of which under k chunks are on offer has only what the others leave of the window, and keeps none from starting. While one that can finish is asking, it gives way, for 2.6 s at a time,
so that decoys cannot stop it. With true claims the sound block now takes 2.4 s, behind 8 or 16.

**What is left.** With false claims it took 11 to 18 s. No order can mend that: a liar that has a block can send all but the last chunk, so until then it looks like any sound one. Whichever block a node finishes last may be the only sound one.

**Tests.** `a_block_passes_those_of_which_too_little_is_on_offer`, and `known_issue_n_fetch24_…`, in `swarm/tests/seeking.rs`.

**Cost.** Scattered parts may be gathered at half the speed while a client also waits for other blocks.

**Later** the case with a liar [was cured](../overload.md#what-stays) too. Its test is now `a_block_passes_those_whose_last_chunk_is_falsely_claimed`.
