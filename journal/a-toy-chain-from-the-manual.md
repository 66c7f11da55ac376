# A toy chain from the manual alone

Can the manual carry somebody who has never seen Swell? A language model made this trial, and no person has repeated it. It had the README, the manual,
`--help` and `/openapi.json`, and read no source, test or example until the chain ran. It had read all of Embedding and Operating first, which a person may not.

## The trial

A Python script drove a debug build over HTTP, on loopback on a busy machine. Four validators took turns for 30 slots of 1 s, with blocks of 66 bytes to 2 MB.
Each got, compared and supplied every block. One was down for three slots. A joiner replaced another in the twentieth. A follower's reader was killed, and resumed by its cursor.

| slots and proposers | the validator got | the set changed by | blocks right at all six nodes | in the feed once, in order |
|---|---|---|--:|--:|
| told | SIGTERM | `POST /v1/epochs` | 30 of 30 | 30 |
| told | SIGKILL | the same | 30 of 30 | 30 |
| told; the follower trusts its upstreams | SIGKILL | the same | 30 of 30 | 30 |
| clock and schedule | SIGKILL | `swell roster change`, SIGHUP | 29 of 29; one turn fell in the outage | 29 |

Each row is one run. The first worked at the first attempt, and the README's commands for a local network worked as written. With told slots, the restarted validator's first publish took about 1 s.

## What the manual left out

None of these stopped the trial. The first three took one look at `--help` or `/openapi.json`. For the fourth, the script computed slots from the genesis time. The rest came from making likely mistakes on purpose.

| missing | what happens |
|---|---|
| the order of a sidecar's calls | the steps were spread over Rust samples and a table of routes |
| the bodies of a validator set, a publish's reply and a failure | only `/openapi.json` had them |
| a joiner or a follower beside `swell init`'s network | it needs `--roster` and a port of its own, and the upstreams need `--followers` |
| how a proposer by the clock learns its turn | `next_turn` in the status |
| **a set given over HTTP inherits nothing** | without `told_proposers` it is taken, cannot be corrected, and every `set_proposer` in it gets 409. `swell roster change` does keep the settings |
| the three commonest refusals of a publish | `out_of_turn`, `wrong_time` and `already_signed` had no row of their own |
| JSON needs its `Content-Type` | `curl -d` gets 400, with a clear message |
| an empty `after=` | 400 |

Embedding and the feed's page now have them.

## A feed that skips blocks

With told proposers, a follower was killed for six slots, and restarted while one of its three upstreams was down or did not admit it. It was told only the later slots' proposers.
It became ready, and its feed went from slot 2 to the live ones with no `gap` or `outage`, in four runs of four. Within the retention, a get by root gave the block, and the slot's list said `unjudged_header`.

| then, in one run each | the six blocks |
|---|---|
| the upstream returned | came `late` |
| their proposers were named | came `late` |
| neither, for longer than the retention | never came, and no line said so |

With all upstreams up, or with `--trust-upstreams`, they came in order. The likely cause is the known issue of a follower's unjudged headers, which had been described for lists only. The trial changed no code.

## The architecture page

From that page alone, the model said that a get is answered in the protocol's queries, by custody's rule, and that `signer/rule.rs` says who may sign.
The first was right, though the last word is in `queries/block.rs`. The second was half of it: the page did not say that the swarm checks the turn first,
left out the mode `local` and the states in which no process signs, and did not separate blocks from receipts. It now does.
