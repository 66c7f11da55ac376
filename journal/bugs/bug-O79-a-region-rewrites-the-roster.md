# O79: one entry's region made each change rewrite the earlier epochs

**Who found it.** The test of the operator's tools.

**How it showed.** With a line `[[epoch]]` in a region, each `roster change` wrote the end marks into that string. After two changes the file no longer loaded.

**The cause.** The marks were put in by splitting the whole text at each such line.

**The fix.** Each epoch is written by itself, and only its first such line counts.

**Tests.** `test_a_change_leaves_earlier_epochs_alone_whatever_their_regions`.
