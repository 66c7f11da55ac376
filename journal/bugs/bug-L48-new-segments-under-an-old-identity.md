# L48: format 5 was written under the identity of format 4

**Who found it.** The test of the store's fixes.

**How it showed.** Writes failed for the first half second of an upgrade. The node then confirmed a supply. The earlier release accepted the directory, and deleted that supply.

**Cause.** A failed write of the new identity was only logged, and never tried again.

**Fix.** A directory whose identity gives an earlier format is only read until the new one is synced. The store reports the fault, and keeps trying. So it is if the identity is unread, or is lost and cannot be written, unless a segment shows that the directory has been migrated.

**Tests.** `nothing_is_saved_until_the_new_identity_is_synced`, `nothing_is_saved_while_an_old_directorys_identity_…`.

**Cost.** An upgraded node neither saves nor signs while it cannot write that file. Nor does a node with no custody, while it cannot read it.
