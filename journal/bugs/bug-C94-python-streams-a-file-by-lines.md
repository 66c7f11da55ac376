# C94: Python streams a file line by line

**Found by** the test of clients.

**How it showed.** 16 MB from a file took 8 s, and lost the slot. A pipe with no newline was held until its end.

**Cause.** The fix of W59 iterated over the source, which gives a file's lines.

**Fix.** A source that can be read is read as its bytes come.

**Tests.** `test_a_file_is_sent_as_it_comes_and_not_line_by_line`.

**Cost.** None.
