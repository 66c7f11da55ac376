"""A reader of `follow` pauses for 25 s, while 800 events happen. The node keeps 1,024, so none is
lost.

The sum of `missed` in its `lagged` events should be the number that it never got. The control does
not pause."""

import os
import threading
import time

from doors import Swell
from nodes import Network, conclude, until


def trial(has_trigger):
    with Network(2, "--told-slots", "--schedule", "0") as net:
        assert net.start(0) and net.start(1, "--api-socket", f"{net.folder}/api")
        net.ready(net.nodes)
        events, got = Swell(f"unix:{net.folder}/api", f"{net.homes[1]}/token").follow(), []

        def read():
            time.sleep(25 * has_trigger)
            for event in events:
                got.append(event)

        threading.Thread(target=read, daemon=True).start()
        for slot in range(1, 261):
            net.advance(slot)
            root = net.publish(0, slot, os.urandom(100))
        until(
            lambda: any(event.get("root") == root for event in got),
            60,
            "the last event does not come",
        )
        time.sleep(1)
        counts = {int(event["id"].split("-")[1]) for event in got if event["type"] != "lagged"}
        lost, said = (
            max(counts) - len(counts),
            [event["missed"] for event in got if event["type"] == "lagged"],
        )
        print(f"{len(counts)} events came and {lost} were lost; `lagged` said {said}")
        return sum(said) <= lost


conclude(trial)
