# N-marrow1: a block whose slot expired during its fetch was unlisted after its custody event

**Who found it.** A tester.

**How it showed.** For up to a second after `custody`, the block was not listed and its chunks gave 404. `1192605` did not show it.

**The cause, the fix and the test** are those of [N-hist21](bug-N-hist21-custody-unlisted-after-a-leap.md), which this find made repeat.
