"""A proposer streams a part of a block, which a peer reads. Its clock leaps a minute ahead for a
second, which ends the stream, and is put right. The chain streams other bytes in the same slot, and
the node signs them.

With --control the clock is left alone, and the writer only hangs up."""

import contextlib
import os
import time

from rig import Network, Reader, Writer, conclude, until


def trial(has_trigger):
    with Network(4, "--schedule", 0) as net:
        net.trouble(0)
        net.start_all()
        slot = max(0, int((time.time() - net.genesis) / 6)) + 1
        time.sleep(max(0, net.genesis + slot * 6 + 0.1 - time.time()))
        reader, first = Reader(net, 1, slot), Writer(net, 0, slot)
        first.write(os.urandom(100_000))
        until(lambda: reader.bytes, 3, "no slice came")
        net.trouble(0, skew_s=60 if has_trigger else 0)
        time.sleep(1)
        net.trouble(0)
        first.hang_up()
        time.sleep(1)
        second = Writer(net, 0, slot)
        with contextlib.suppress(OSError):
            second.write(os.urandom(100_000))
            time.sleep(0.5)
        status, answer = second.finish()
        print("the second stream:", status, answer.get("root", answer) if status else answer)
        print(
            f"a peer's reader ends with {reader.wait()}, after {len(reader.bytes)} bytes; they are"
            f" the first stream's: {first.block.startswith(reader.bytes)}"
        )
        if status == 200:
            late = Reader(net, 2, slot)
            print(
                f"a later reader ends with {late.wait()}; it has the second stream's bytes:"
                f" {late.bytes == second.block}"
            )
            print(
                "a get gives the second stream's bytes:", net.get(1, answer["root"]) == second.block
            )
        return status != 200


conclude(trial)
