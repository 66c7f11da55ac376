# O9: a full disk stopped a first start

**Who found it.** The test of the disk.

**How it showed.** The node exited if there was no room for its data directory.

**Cause.** Making and locking the directory came before the steps that are tried again.

**Fix.** It is one of those steps, if the disk is full or failing. A wrong path still stops the start.

**Tests.** `a_directory_for_which_the_disk_has_no_room_is_made_once_it_has`.

**Cost.** None.
