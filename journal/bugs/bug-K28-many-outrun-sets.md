# K28: after 256 sets in ten minutes, a leaver's supply was out of reach

**Found by** the test of the core.

**How it showed.** A fast chain began a set in each slot. Under a minute into the ten, validators refused a leaver that still listed its supply. A retained block also got no certificate.

**Cause.** Only 256 sets stayed in memory once their slots had expired, whether or not time still kept their blocks.

**Fix.** Sets that time keeps get the room that those of a longer retention have, up to 2^20 seats in all and 20,000 sets. A node that is behind its peers keeps 256 as before, since a replay passes sets that nobody owes. So does a sole validator, which has nobody to admit or to ask.

**Test.** The two cases of `test_many_outrun_sets.py`.

**Cost.** Up to about 250 MB, by arithmetic, on a chain of large sets that begins one in each fast slot.

**What is left.** The bound: 1,000 validators that begin over 1,300 sets in ten minutes beyond their retained slots.
