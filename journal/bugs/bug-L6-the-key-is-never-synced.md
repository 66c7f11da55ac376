# L6: a new key was never synced

**How it showed.** A power cut 20 s after `swell init` left a key of 0 bytes, and custody is sealed with the key. `swell roster change` rewrote the roster in place.

**Fix.** Keys, tokens, configs, entries and rosters are written to a new file, synced, named, and their folders synced (`crates/node/src/files.rs`).
A starting node syncs its key, token and roster, and the name of its data directory, since an operator may just have made them.

**Tests.** `a_write_that_fails_leaves_the_old_roster_and_no_empty_key`, in `crates/swell/tests/cli/roster.rs`. The syncs need a real power cut:
`scripts/power-cuts/run --cuts 0` lost all 7 files of `swell init` before, and loses none now.

**Cost.** Two syncs for each file. Changing a roster needs a folder that can be written, and breaks hard links to it.

**A second reader** put `--cuts 0` into CI, where it takes about a second. The control `no-sync` did not reach `swell init`; now it does, and loses all 7 files.
