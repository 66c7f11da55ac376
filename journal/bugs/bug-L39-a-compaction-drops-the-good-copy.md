# L39: a compaction dropped the good copy of a repaired chunk

**Who found it.** The test of the disk.

**How it showed.** A bad chunk was saved again. After a restart a compaction kept only the bad copy, and the block was lost.

**Cause.** A chunk was not copied if another part listed it, though nobody had read that part.

**Fix.** A compaction copies every chunk of the parts that it drops.

**Tests.** `a_compaction_keeps_the_good_copy_of_a_chunk_whose_other_copy_it_has_not_read`.

**Cost.** A repaired chunk stays on the disk twice.
