# L10: the Simplex example could lose a finalised block

**How it showed.** With slow disks, all validators were killed as a block became final. No disk had it, and four ledgers of seven stopped for ever.
And a validator that came back after 615 views voted, never added to its ledger, and said nothing.

**Cause.** It voted on Swell's verdict, which comes before the save, while Simplex syncs the vote. And nobody supplied blocks past the retention.

**Fix.** Each validator syncs a block to an archive of its own before it proposes it or votes for it, and supplies from there what peers want. The ledger
reads the archive first, and warns every 20 s while it waits. Three things of the same kind are mended too: the ledger's log is synced; a line that a loss of power
has torn no longer hides all later ones; and a log that cannot be read is no longer taken for an empty one. The consensus key is no longer the Swell key.

**Test.** `a_crash_of_everybody_loses_no_block_even_if_swell_has_none_of_them`, in `examples/chain/tests`.

**Cost.** Each block is written twice, a vote waits for a sync, and the example never prunes its archive. Its data directories from before do not carry over, since the keys changed.

**What failed.** Waiting for Swell's custody before the vote mends the first case, but is not enough: a notarised block may be finalised after any number of failed views,
and custody ends after so many views.

**A second reader** changed one bit of a block in an archive. The ledger took it unchecked, and so differed from everybody else's. And one unreadable file ended the validator whenever a peer
wanted that block. The archive now checks a block's root as it reads, which costs an encoding. A block that is damaged or unreadable is fetched from peers, and written again. The same test covers the damage.
