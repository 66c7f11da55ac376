# N-tail6: after a cut, a validator called retained headers missing

**Who found it.** A tester.

**How it showed.** With three blocks in a height, a validator was cut off for 68 heights. It gave 404 for their headers during the cut, and for some for 25 s after it.

**The cause.** Only a start, or having been behind, made it doubt its headers. A node that is told every slot is never behind, and earlier rounds come 21 at a time.

**The fix.** A validator that has had no link says "ask again" of an unknown header, until two passes of its Syncs have brought none of that time's slots.

**Tests.** `a_validator_calls_no_header_missing_until_those_of_a_cut_have_stopped_coming`, in `swarm/tests/debts.rs`.

**What it cost.** `/header` of an unknown root gives 503 for 4.5 s after the last such header, or 10.5 s with rounds, there and at its followers. That is longer where over 256 heights are retained: with 600, 14 or 38 s.
