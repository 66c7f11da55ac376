# L53: a node with two thirds of the stake was ready with an unrecorded supply

**Who found it.** The reading of the guarantees against the list of promises.

**How it showed.** In the network of state machines, such a node was cut off and supplied with a block. It stayed ready, so a wipe would have lost the only record of that supply.

**Cause.** `Outbox::settle` excused a node that is a quorum by itself. But stake keeps no record.

**Fix.** The exception is gone.

**Tests.** `a_node_with_two_thirds_of_the_stake_is_not_ready_with_an_unrecorded_pin`.

**Cost.** With no keeper up, such a node is not ready after a supply, or after a restart with a supply on its disk. It still publishes and serves.
