# O37: a folder with a dollar inside its name was not made

**Found by** the test of the commands.

**How it showed.** A node on `vol$a` did not start once that folder had been deleted.

**Cause.** Every `$` before a letter was taken for a variable.

**Fix.** Inside a name, a word in lower case is a variable only if the environment has it.

**Test.** `a_folder_with_a_dollar_inside_its_name_is_made_unless_that_is_a_variable`.

**Cost.** `data-$user` is taken literally if `user` is not set.
