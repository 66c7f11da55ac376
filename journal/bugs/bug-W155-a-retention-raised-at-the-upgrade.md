# W155: a retention that was raised at the upgrade denied expired blocks

**Found by** the test of operators' procedures.

**How it showed.** A certified block that the earlier release had deleted got an empty list, and its reader was told *abandoned*.

**Cause.** Earlier formats do not store which slots they have deleted.

**Fix.** If the directory has tombstones, the migration takes the slots before its oldest block for deleted.

**Test.** `a_migration_notes_which_slots_have_been_deleted`.

**Cost.** Empty slots just before that block are called expired once they are 100 slots old.
