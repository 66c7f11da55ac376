# L9: the CometBFT example finalised a payload that was about to expire

**How it showed.** A proposer published the payload of height 100 at height 2, and proposed it at 100. Honest validators voted for it, and ten heights later
a validator that was catching up could not get it. By reading, the example also voted before Swell's save, and synced neither its state nor its archive.

**Cause.** It took a successful get to mean that the payload is kept from now on. A get means only that the node has the bytes at this moment.

**Fix.** It calls `supply` before each vote, which since L3 returns only when the payload is synced and retained from the present height.
`writeWhole` syncs the file and its folder. docs/embedding.md now teaches this under "Voting".

**Test.** `TestAPayloadMadeEarlyIsRetainedFromItsOwnHeight`, in `examples/cometbft/early_test.go`. It also fails with this fix and without that of L3.
The syncs of the example's own files have no test.

**Cost.** A vote waits for one more upload on loopback, one encoding and the disk. That was not measured apart, and the example's figures are from before it.

**What failed.** Nothing else was tried. Rejecting a payload whose header is of another height was considered, but a node that has missed a round's proposer has no header to go by.
