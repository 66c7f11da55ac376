# N-api1: the CometBFT example halts when its archives replay

**Who found it.** A tester.

**How it showed.** Both archives' applications came back with an old state, over a retention behind. Each waited for the other's payloads, though it had them on its own disk.

**The cause.** A validator never read its own archive, and served it only after CometBFT's replay.

**The fix.** That of [L23](bug-L23-two-archives-are-too-few.md): a replay reads the archive first, and it is served from the start.

**Tests.** `TestEveryValidatorKeepsEachDecidedPayloadAndRepairsADamagedOne`.

**What it cost.** See L23.
