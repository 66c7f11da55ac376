# O10: a restarted node with no descriptors could not save

**Who found it.** The test of the disk.

**How it showed.** A supply got 507, though a segment was open.

**Cause.** A process appended only to segments of its own.

**Fix.** With no descriptor for a new one, it appends to the newest segment, if it has synced that and no save to it has failed.

**Tests.** `a_restarted_process_with_no_descriptors_saves_to_the_segment_that_it_has_open`.

**Cost.** A start checks such batches in full.
