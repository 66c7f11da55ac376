# C5: slow zstd, and short items, hold the cache's lock for seconds

**How it showed.** After one validator's batch, the next honest `publish` took 3.8 s. With 300,000 known items of 16 bytes, a `publish` of 16 MB took 2.2 s.

**Cause.** A column was bounded in what it unpacks to, and not in the work. A zstd block of 16 bytes can ask for three new tables. Each of a slot's
blobs could also unpack to a whole space, which was looked at only afterwards. And the finder charged a true lead only the bytes that it overlapped,
so it followed one at every byte.

**Fix.**

- A column is one frame, with at most two blocks and one more for each 4,096 bytes. That is checked before anything is unpacked.
- `Cache::add_blob` unpacks only into what is left of the slot's space, and gives up on a slot after three failures. So all of a slot's blobs
  together unpack four spaces at most.
- An item that overlaps another costs the finder 64 bytes' worth of its ration. Charging it only as a false lead was tried first, and left 1.9 s of
  the coding pool, since what is found costs time again in the recipe.

The honest `publish` now takes 0.01 s after the slow batch, and 0.37 s with the short items, of which the pool spends 0.59 s in place of 3.2.

**Tests.** `column::tests`, `finder::tests` and `items::stock::tests`.

**Cost.** The format is narrower. What this release and the last one write fits it, and a packer stores a column plainly if it ever did not.
A proposer whose batches overflow a receiver's smaller cache three times has no later, smaller ones taken there. In a block whose items
overlap every few bytes, fewer are found.

**A second reader** had this release and the last one send each other 16 blocks of mixed text, zeros and noise, of 20 kB to 8 MB, twice. No recipe was refused.
