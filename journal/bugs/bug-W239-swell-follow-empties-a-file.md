# W239: `swell follow --out` empties a file after it has printed its line

**Found by** the test of the feed and the clients.

**How it showed.** Two proposers published the same bytes in a slot, and a consumer read a part of the file.

**Cause.** Both blocks have one name, and the file was written in place.

**Fix.** It is written under a hidden name, and renamed.

**Test.** `tests/run --bug W239`.

**Cost.** One rename for each block. A kill can leave one hidden file, which a resume takes over.
