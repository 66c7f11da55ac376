# O29: a folder with a dollar after a wipe

**Found by** the test of the commands.

**How it showed.** A node on `./vol$a/data` ran, but did not start after a wipe.

**Cause.** O13's fix took a `$` for a variable unless the whole path existed.

**Fix.** Only names that do not exist are looked at. A `$` right after a leading `./` is literal.

**Test.** `mistakes::a_new_folder_may_be_in_one_whose_name_has_a_dollar`.

**Cost.** A folder such as `vol$a` must itself be made by hand.
