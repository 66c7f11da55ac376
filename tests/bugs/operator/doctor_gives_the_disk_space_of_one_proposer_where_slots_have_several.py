"""`swell doctor` gives the disk space for the roster. Here all six validators propose in every
slot, and a node has passed that figure after 40 of its 100 retained slots. The control has one
proposer in a slot."""

import json
import os
import re
import time

from operators import Network, conclude


def trial(has_trigger):
    turns = ["--proposers-per-slot", "all"] if has_trigger else ["--schedule", 0]
    with Network(
        6,
        "--told-slots",
        "--slot-ms",
        1000,
        "--retained-slots",
        100,
        "--max-block-bytes",
        100_000,
        *turns,
    ) as net:
        net.start_all()
        said = next(
            it["found"]
            for it in json.loads(net.swell(0, "doctor", "--json")[1])
            if it["check"] == "disk" and "need" in it["found"]
        )
        number, unit = re.search(r"(?:about|may need) ([\d.]+) ([kMG])B", said).groups()
        figure = float(number) * 1000 ** (1 + "kMG".index(unit))
        for slot in range(1, 41):
            net.advance(slot)
            for node in net.nodes if has_trigger else [0]:
                net.publish(node, slot, os.urandom(100_000), "")
            time.sleep(1)
        used = sum(entry.stat().st_size for entry in os.scandir(net.disk(0)))
        print(
            f"the doctor asks for {figure / 1e6:.1f} MB; after 40 slots the directory has"
            f" {used / 1e6:.1f} MB"
        )
        return used <= figure


conclude(trial)
