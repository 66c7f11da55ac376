# O13: a variable within a path

**Found by** the test of field use.

**How it showed.** A node made a folder named `$USER`, and ran on it.

**Cause.** Only a path's first byte was looked at.

**Fix.** A variable is refused anywhere, unless that very path exists: custody may be there.

**Test.** `mistakes::a_variable_within_a_path_is_refused`.

**Cost.** None.
