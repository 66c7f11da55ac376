# K12: a certified block on a standby was called abandoned

**Who found it.** The test of drains.

**How it showed.** The only live signer restarted beside its spare. A ready validator then listed no block for the slot, even once it had the bytes.

**Cause.** A standby gave chunks, and no headers. Its twin's list stood for the key.

**Fix.** Each peer that a standby is connected to compares lists with it, and judges its headers as that key's. The others hear of a block once that peer has pulled it.

**Tests.** `headers_that_only_a_standby_has_reach_every_validator_unasked`.

**Cost.** Two messages in wire version 4, and one exchange a second on each of a standby's connections.
