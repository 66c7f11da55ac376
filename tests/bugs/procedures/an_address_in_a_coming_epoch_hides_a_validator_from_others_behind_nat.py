"""Announcing an address for a validator behind NAT cuts it off from the others behind NAT.

Two of six validators are behind NAT. An epoch that begins in a day gives one of them an address,
to which it has yet to move. From the reload on, the other calls its supplied blocks missing.

Promise: U80, "a validator may move address at any time between the announcement and
`first_slot`"; P10; U45.
Cause: `Membership::is_hidden` (types/src/membership.rs) goes by the newest epoch, even one that
has not begun. `Pacer::ask_relays` then asks no relay for that validator, and only dials the
address at which nothing listens yet.

In the control the coming epoch leaves its entry as it is.
"""

import os
import time

from network import PORT, Network, conclude


def trial(has_trigger):
    with Network(6, "--slot-ms", 1000, has_bls=False) as net:
        net.hide(4)
        net.hide(5)
        net.start_all()
        block = os.urandom(100_000)
        root = net.supply(5, block)
        entry = f'key = "{net.keys[5]}"\nstake = 1\naddress = "127.0.0.1:{PORT + 50}"\n'
        net.entry(5).write_text(entry)
        net.change_roster(*(["--add", net.entry(5)] if has_trigger else []), "--in", "24h")
        time.sleep(5)
        net.ready(*net.validators)
        got = net.get(4, root, 30_000)
        print("all are ready, and a get of 30 s gives", "the block" if got == block else got)
        return got == block


conclude(trial)
