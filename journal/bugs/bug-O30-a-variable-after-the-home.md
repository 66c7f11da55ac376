# O30: a variable after the home

**Found by** the test of the commands.

**How it showed.** `~/swell/$HOSTNAME` made a folder named `$HOSTNAME`.

**Cause.** A path with `~/` was returned before the check for variables.

**Fix.** It gets the same check.

**Test.** `mistakes::a_variable_after_the_home_is_refused`.

**Cost.** None.
