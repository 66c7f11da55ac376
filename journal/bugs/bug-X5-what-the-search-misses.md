# X5: the search fails some seeds, and cannot see some bugs

**How it showed.** At 702784d, 48 of 47,385 fresh seeds broke a promise. The small seeds have 40 validators at most, the fuzzer checks no progress, and the lab's power cuts avoid the real write path.

**Cause.** Most of those seeds were M3, T1 to T4, or errors of the checker (X4).

**Fix, in part.** With those mended, 11 of the 48 seeds still failed. Of 2,076 fresh ones 3 failed: two were N-sync4, and in one a wiped node of four gave up its turn, as W2 has it do.
The fuzzer has learnt rounds, stand-ins and larger blocks, and `scripts/power-cuts/run` cuts power under the real write path.

`X5-a-block-that-never-leaves-among-four` has been traced, and the seeder has no part in it. Its proposer restarts in the slot before its turn, while a validator with 60% of the stake is down. It cannot tell its disk from a backup,
so it withholds that slot, which is [the cost of W2](bug-W2-signing-twice-after-a-lost-disk.md). `702784d` signed it. To sign here is to sign twice after a rollback, so this cannot be mended.

Later 4 of the 48 still failed, and 8 of 11,075 fresh seeds of every small kind; none of 60 scarce ones did. No data was lost, no answer was wrong and no cap was passed.

| cause | old seeds | fresh seeds | state |
|---|---|---|---|
| The proposer would not sign, since over a third of the stake was down or had clocks far ahead | 804691 | 912651, 912927, 2912646, 2912704, 4912564 | the price of W1 and W2 |
| Laggards and a surplus of recipe spent the allowance | | 5912641 | [N-time3](bug-N-time3-laggards-and-a-recipe-spend-the-allowance.md) |
| Of four, one was down and one lied, and seeds were lost | | 6912651 | T1 |
| An uplink of 0.6 or 0.7 Mbps was offered too much, and dropped many seeds | 5302207, 5308597 | | open |
| The only holder had restarted, kept its block for 6 s, and shared its uplink with bulk TCP: 12.3 to 12.7 s | 6300737 | | [N-red1](bug-N-red1-a-restarted-holder-yields-to-tcp.md); open on an uplink that is too slow |
| The checker blamed a follower for `catching_up`, although its only upstream was hostile and had last named an old set | | 9102884 | it now excuses a follower whose upstreams all tell lies that can touch that word |

The search now draws lone holders among 70 to 160 validators, and the fuzzer [checks progress](bug-N-bounds5-an-expired-record-hides-its-block.md) at the end of each run.

**Test.** The open cases are in `scenarios/known-issues`, as `X5-*.toml`.

**Cost.** None.
