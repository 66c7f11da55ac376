# N-fetch5: keys that keep dialling hide a block's holders

**How it showed.** In three scripted attacks on the backstop:

- One key made a new link every 250 ms. A client's root was then never sought among strangers.
- The same key kept a node from fetching a block for custody, where no link had its lane's parity.
- Among 250, 83 keys made a new link whenever they were asked. A linked holder that had been late once was not asked again in 12 s.

**Cause.** A lookup forgot whom it had asked when their link ended. So there was always a link that had not been asked, which the search and custody wait for. And such links went before all that had been asked.

**Fix.** Peers are asked in the order in which they were last asked, which outlasts links. After six waves nothing waits for further new keys (`holders.rs`).

**Tests.** `keys_that_keep_dialling_…` and `a_holder_that_was_once_late_…` in `swarm/tests/seeking.rs`.

**Cost.** A lookup keeps a number for each peer that it has asked. With over 150 links, custody may fetch a whole block although a link that has yet to be asked has its lane.

**Weak point.** A new key at each wave still puts the search off from 1.5 s to about 3.5 s.
