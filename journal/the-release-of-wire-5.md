# The release of wire 5, as an operator meets it

The changelog, the new interface and the packages had each been written beside the code that they describe. This file records what happened when they were used from outside, starting from d85caf12.

## The upgrade

`tests/regressions/upgrade/test_procedure.py` follows the changelog's steps. Four validators, a follower and a hot spare run 9ef0a9f2, while clients publish, stream, supply and read at all six. It has four forms: slots by the clock or told, and a spare that is promoted or has etcd.
After the upgrade, every confirmed block must come back at every node, no node may list fewer chunks than before, each key must get a block certified, and the spare must take over after a crash. The rig's checker judges every call.

The earlier procedure could not be followed with a spare:

| its step | what happened | now |
|---|---|---|
| each host passes `swell doctor` | it exited with 1 at every healthy spare, and advised "leave it as a hot spare" (4 runs of 4) | standby is a warning |
| stop all nodes | by the manual, a spare takes over when its twin stops first, and both could then start as spares | spares stop first and start last |
| `status --wait-ready 600` at each | a spare is never ready, so that can only time out | spares are left out |

With those changes it passed 12 runs of 12, three of each form, on a build with debug assertions and a host with a load of about 160, and 4 of 4 on the release build. A run stores about 30 blocks before the upgrade, and takes 45 s.
Two earlier runs with etcd failed because the test ran `swell guard init` on both hosts, which the manual forbids. The second id replaced the first, and the active node's log said so.

The changelog had three procedures, one for each release. The newest serves formats 3 to 5, so it is the only one left. Its entry went from 2,100 words to 1,100.

**The version.** Three releases had broken the Rust API as 0.1.0, although CONTRIBUTING.md says to set the version, and Cargo and apt both go by it. The crates, the Simplex adapter and the Python client are now 0.2.0. The Go module takes its version from a tag, and there is none yet.

## The interface

Every planned flag, setting and route existed, in `/openapi.json` and the builder too, except `swell explain --network`.

It needs the peers' own records, and an operator has no token for their APIs, so it is a new pair of messages. They are sent only when a client asks, so no simulation's traffic changes. Three limits keep it small:

- Only linked validators are asked. Dialling a thousand for a diagnosis would load the uplink that is being diagnosed. The output says how many were asked.
- Followers are not answered, since the answers say which validators are short of CPU or bandwidth.
- Each time runs from that node's first sight of the header. Times from the publish would need clocks that agree.

The simulator's attackers do not misuse these messages. The link's price limits `Ask`, and an answer changes only the one row of its sender.

## Bad input

About 70 bad or untidy values went to the new flags, over 20 to the new routes, and 28 forms of each of three TOML files: CRLF, a byte-order mark, other spacing, and so on. None crashed, and each refusal of a file named its line or its path. These were mended:

| input | it gave | now |
|---|---|---|
| `public` changed in the roster, and SIGHUP | "reloaded the roster", while the node went on as before. An operator could believe that strangers were shut out | the log and `doctor` ask for a restart. New epochs are still taken, and restarts of one node at a time work |
| `key.guard-id` with a byte-order mark | "not 32 hex digits" (found by reading) | it is read |
| `swell follow --after` with a line's end | "not a cursor" | it is read |
| `swell join --follow` in a public network | advice to have the key listed | the advice says when that is needed |

Left as they are: `guard_user` without etcd and `guard` at a follower are ignored without a word, and `swell sentry --for` takes 32 bytes that are no key.

## The earlier reproductions

On a release build of d85caf12, once each, on four cores of a host with a load of 100 to 350:

| folder | hold | the others |
|---|--:|---|
| operation | 6 of 6 | |
| field | 7 of 7 | |
| signing | 3 of 3 | |
| custody | 6 of 9 | one waits for *expired* from a get that names no slot, which this release no longer says. Two start 130 validators each, and node 0 never became ready on those cores, so **they show nothing** |

## The packages

`cargo install --git` needs the package's name, `swell-cli`, since the repository has eleven packages with programs. The manual now gives the command.

One release build was made, by that command from a local clone. Outside the checkout, four of its nodes moved 5 MB, and `swell root` agreed with `publish`. `scripts/check-package` then packed the same program, installed the Debian package, and moved a block each way. So the packed program had the lab, which `scripts/package` leaves out when it builds its own. An upgrade from the earlier package, and a live systemd, were not tried.

## The README's commands

Both passed in a fresh clone of a565385f, whose product is that of 404eff6c. The testnet broke no promise, and `cargo test` passed 2,957 tests.
