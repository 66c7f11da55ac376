# O8: a node wrote into another key's directory

**Who found it.** The test of the disk.

**How it showed.** Another validator's directory was put at a running node's path. The node overwrote its `slots`.

**Cause.** Files were made and deleted by path, up to 0.2 s before the exchange was noticed.

**Fix.** They are made and deleted relative to the directory that is locked.

**Tests.** `nothing_is_written_into_a_directory_that_has_just_taken_the_place_of_ours`.

**Cost.** None.
