# C141: a half-sent block stalled a drain while a validator was down

**Found by** a reading of the drain, and then on real processes.

**How it showed.** A proposer died while it sent a block. A validator with a few of its chunks could not drain until the block expired.

**Cause.** Peers confirmed only whole blocks, and the chunks could go only once every validator had denied the rest.

**Fix.** Peers already save what their fetch of an offered block has brought. So the drainer names its chunks, and a peer that has synced them all confirms the root.

**Test.** Its script, and `a_drain_hands_over_a_part_…`.

**Cost.** The message `Part`, also as a letter. The drain still waits for one turn of its peers' fetches.
