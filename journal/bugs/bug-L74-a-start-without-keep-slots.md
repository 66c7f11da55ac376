# L74: one start without `--keep-slots` deleted an archive

**Found by** the test of stored data.

**How it showed.** A run of 3 s without the flag deleted every block that the network had let go.

**Cause.** The term was only in the settings.

**Fix.** A mark in the data directory has the term, and only an explicit number replaces it. A directory with no mark is taken for an archive's if it has a block that any other follower would have deleted. That node deletes nothing until it is given a number. A validator refuses an archive's directory.

**Test.** `test_u2_one_start_without_keep_slots_deletes_no_archived_block`, `test_only_a_lower_number_gives_up_an_archive`, `test_an_upgrade_tells_an_archives_directory_from_another_followers`.

**Cost.** To end an archive now takes `--keep-slots 0`. An unmarked archive that is younger than one retention and a few seconds cannot be recognised, or three retentions if its told slots have a long gap.
