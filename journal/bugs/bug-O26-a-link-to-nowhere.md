# O26: a link to nowhere

**Found by** the test of procedures.

**How it showed.** The doctor passed a data directory with which the node does not start.

**Cause.** It took a dangling link for a folder that has yet to be made.

**Fix.** It fails such a link anywhere in the path.

**Test.** `mistakes::the_doctor_fails_a_data_directory_that_is_a_link_to_nowhere`.

**Cost.** None.
