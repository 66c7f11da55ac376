# X3: nothing ran most of the scenarios

**How it showed.** 159 of 187 files were only parsed. Run with their own seeds at 702784d, `faults/fastest-lost`, `faults/region-returns`, `attacks/found-proofless-entries` and `attacks/dead-proposer-dial-storm` broke their bounds.

**Cause.** No test read the folders.

**Fix.** `.ci/run` calls `scripts/scenarios.py`. It simulates every file of `faults`, `few`, `items`, `followers`, `links` and `known-issues` with under 1,000 validators, and each attack that moves
4 GB or less. A file must break nothing, or exactly the checks that its first line names, and then the README must name the file.

**Test.** That script. It found N-fetch2.

**Cost.** Several minutes of 32 cores, beside the builds.

**Still open.** The larger attacks and the files at the top of `scenarios/` run only by hand (`--all`). Two attacks still allow 3.0 s where 2.8 is promised; that is T6, and N-tests1.
A scenario near its bound can flip with any change to the protocol: `faults/fastest-lost` passes narrowly, and `attacks/found-thin-entries`, which passed at 702784d and missed on 8 other seeds of 50, now takes 2.9 s.

**What failed.** Nothing else was tried.
