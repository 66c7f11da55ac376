"""Nodes may disagree on the slot by two, and a stream may finish one slot late. A stream of slot 10
finishes while its proposer is in slot 11. Validator 3 is two slots further. Its reader must not
call the stream abandoned. --control has it one slot further."""

import os
import time

from slices import Network, Reader, Writer, conclude


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", "0") as network:
        network.start_all(slot=10)
        reader, writer = Reader(network, 3, 10), Writer(network, 0, 10)
        for slot, nodes in ((10, None), (11, None), (12, [3]), (13 if has_trigger else 12, [3])):
            network.advance(slot, nodes)
            writer.write(os.urandom(100_000))
            time.sleep(0.7)
        status, answer = writer.finish()
        print("the writer:", status, "with a certificate" if status == 200 else answer)
        print(
            f"the reader, after {len(reader.bytes)} bytes:",
            reader.wait(),
            "| /readyz:",
            network.call(3, "/readyz")[0],
        )
        time.sleep(3)
        print("a second reader there:", Reader(network, 3, 10, timeout_ms=3000).wait()["verdict"])
        return status != 200 or reader.end["verdict"] != "abandoned"


conclude(trial)
