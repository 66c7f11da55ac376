# N-fetch6: 64 false claims keep out the holders of parts

**How it showed.** Among 250, eight honest nodes held exactly k chunks. Each of 83 liars claimed nearly all of those, and one chunk of parity that nobody else did. The block did not come in 12 s (scripted).
Nor did it if the liars claimed too little for a fetch to begin.

**Cause.** A lookup keeps 64 claims, and the only claim to a chunk goes last, even after it has failed. Every liar had such a chunk, and no honest holder did. The backstop tries only the claims that are kept.

**Fix.** Liars can outbid a true claim by any rule. So a lookup that has dropped a claim, and is still short when all have been asked, keeps every claim (`holders.rs`).
Eight for whole blocks and eight for custody may do so, in turns of 6 s. A lookup has further turns ever more seldom, so that hopeless ones come to rest.

**Tests.** `false_claims_that_…` in `swarm/tests/seeking.rs`, and `only_a_few_lookups_…`.

**Cost.** A claim to 16 MB takes under 4 kB, so all sixteen with 333 liars take 20 MB.

**Weak point.** Where clients wait for over eight roots, all so attacked, each further eight wait 6 s more. A run found a limit that needs no liars:
all clients' lookups share 200 questions a second, so in 12 s each of 249 links can be asked about ten blocks at most. Of 12 or 24 scattered blocks, 9 or 10 came in time, and 8 to 11 beside false claims (scripted).
That is open, and no mend was tried. Test: `known_issue_n_fetch6_…`.
