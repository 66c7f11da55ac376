"""Two of five validators leave. One that stays misses the reload, and its status says that its
roster differs. It is supplied with a block 80 slots later, and has its disk replaced by the book.
The drain counts the two leavers as over a third of the stake. They are kept up for the retention,
as the documents say, and are then stopped. The block is lost 30 slots after its supply.

In the control the node gets the reload."""

import os
import signal
import subprocess

from operators import SWELL, Network, conclude


def trial(has_trigger):
    with Network(5, "--schedule", 2, "--slot-ms", 500, "--retained-slots", 100) as net:
        net.start_all()
        leaves, block = net.slot() + 10, os.urandom(100_000)
        subprocess.run(
            [
                SWELL,
                "roster",
                "change",
                net.roster,
                "--remove",
                net.keys[0],
                "--remove",
                net.keys[1],
                "--at-slot",
                str(leaves),
            ],
            check=True,
            capture_output=True,
        )
        for node in range(4 if has_trigger else 5):
            net.process[node].send_signal(signal.SIGHUP)
        net.await_slot(leaves + 80)
        print("/readyz:", *net.call(4, "/readyz"))
        status, answer = net.call(4, "/v1/blocks", block)
        supplied = net.slot()
        code, said = net.swell(4, "drain", "--timeout", 10)
        print(f"the supply gives {status}, and swell drain exits with {code}: {said}")
        if status != 200 or code:
            assert status and has_trigger
            return True
        print(
            "the leavers list",
            [net.custody(node, answer["root"]) for node in (0, 1)],
            "chunks, and the other validators",
            [net.custody(node, answer["root"]) for node in (2, 3)],
        )
        net.stop(4)
        net.wipe(4)
        net.await_slot(leaves + 110)
        net.stop(0)
        net.stop(1)
        net.start(4)
        net.ready([4], 20)
        got = net.get(2, answer["root"], 13_000)
        print(
            f"{net.slot() - supplied} slots after the supply, a get gives",
            "the block" if got == block else got,
        )
        assert net.slot() - supplied < 100
        return got == block


conclude(trial)
