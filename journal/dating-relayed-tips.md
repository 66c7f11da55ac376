# Dating relayed tips

**Problem.** A relay could [play old tips back](bugs/bug-W460-replayed-tips-count-as-fresh.md). A signer signs one tip for all followers, so no follower's nonce can show that it is new. Only a clock can.

| option | why not |
|---|---|
| never take an earlier tip than the last | a follower that has just started has no last one. A signer whose clock was corrected would be lost for good |
| the follower's own clock alone, as for bulletins | a chain that tells its slots needs no right clocks. A follower with a wrong one would stop whenever an upstream does |
| the clock of any linked upstream | that upstream may be the one that replays |
| relays drop old tips too | one relay with a wrong clock would cut off its whole tree |
| **its own clock, or the one that the signer or most upstreams have shown on their links** | built |

The bound of 6 s is that of bulletins. A replay can so keep a follower up to 10 s behind, with the 4 s for which a tip lasts.
The first build read the wall clock only at the start, as bulletins do. Its test paused a follower's machine for 10 s, and the follower never took a relayed tip again. Tips now read the clock every 3 s.
A follower whose clock is an hour behind still takes a replay that is an hour old.
