# M49: repeated spells of loss leave frequent proposers slow

**Found by** the last record against the promises, once its excuse for K20 and M39 was removed.

**How it showed.** Five validators had three proposers in each slot of 300 ms, and 27 spells of loss or of dropped long packets in two minutes. One took its unlimited uplink for 0.1 Mbps from the first spell to the end, 190 s later.
The others ended at 3 to 7 Mbps in one direction or both. Supplies at that node were *missing* after 16 s, another node was unready 50 s after the last fault, and a drain did not end in 15 s.

**Cause.** An estimate fell on 400 ms of evidence, and rose only by a train or a full link. No train runs while turns are frequent.

**Fix.** [Every cut expires, and random loss is learnt](../capacity-and-pace.md).

**Test.** `tests/bugs/run M49`, and `scenarios/links/spells-of-outages.toml`.
