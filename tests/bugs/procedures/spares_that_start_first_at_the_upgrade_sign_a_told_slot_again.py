"""Three of four validators have hot spares. Under the release of disk format 4 a block is certified
in a told slot. All nodes stop cleanly, and are upgraded on their directories. The spares come up
first, at the roster's addresses. They are ready within seconds, and one signs another block for
that slot. No disk was lost, and the other hosts, once up, hold both headers.

Promise: P41 (an honest key never signs two roots for a slot), P48 and P99.
Cause: a directory of format 4 has no `grants` and no `traces.gap`, so nothing marks it as a
spare's. `Signer::on_grant_news` (signing/src/signer/disk.rs) takes it for a sole disk, whose empty
witness record vouches that no key has signed anything.

In the control the first release is the one under test, whose spares then wait. The earlier release
must be 2e02cc78: give it as $SWELL_FORMAT_4, or as $SWELL_OLD.
"""

import os

from network import SWELL, SWELL_OLD, conclude, run, until
from spares import SLOT, network, run_and_stop, start_at_roster_addresses


def trial(has_trigger):
    first = os.environ.get("SWELL_FORMAT_4", SWELL_OLD) if has_trigger else SWELL
    assert first == SWELL or "disk format 4" in run("--version", program=first)[1], "need 2e02cc78"
    with network() as net:
        spares, root = run_and_stop(net, first)
        start_at_roster_addresses(net, spares)
        print("the spares are ready:", until(lambda: all(map(net.is_ready, spares)), 30))
        status, answer = net.call(spares[0], f"/v1/slots/{SLOT}/block", os.urandom(20_000))
        print(f"slot {SLOT} has {root}; another block gets", status, answer)
        return status != 200


conclude(trial)
