# L43: a Simplex archive that is opened twice loses blocks

**How it showed.** The test of the connectors found it. About half of the blocks that `keep` had confirmed could not be read back.

**Cause.** All writes go through one temporary file, and its lock belonged to one `open`.

**Fix.** `keep` locks the folder itself, which holds across processes too.

**Test.** `examples/chain/tests/archive.rs`.

**Cost.** None.
