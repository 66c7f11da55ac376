"""Four validators. Validator 0's files are copied while its stream for slot 6 is open. A partition
leaves it with validator 1, which gets the finished block. Validator 0 is restored from the copy,
after its old files have been deleted, and returns on the other side. Readers there are told
`abandoned`. Once the partition ends they get the block, and a certificate for it.

Promise: B12 and B13. An old backup is "as safe as an empty directory" (docs/operating.md).

Cause: the copy's guard has the stream's mark and no root, which is read as `Claim::Broken`.
`Signer::pass` gives the key's word for such a slot, even if it knows that the disk is a copy.

With --control the copy is made just before the stream opens."""

import json
import os
import shutil
import time

from rigs import moves, pairs


def trial(has_trigger):
    with moves.Network(4, "--told-slots", schedule=[0]) as net:
        net.start_all()
        net.advance(5)
        net.ready(net.nodes)
        net.publish(0, 5, moves.block())
        net.advance(6)
        time.sleep(1)
        backup = f"{net.folder}/backup"
        if not has_trigger:
            shutil.copytree(net.disk(0), backup)
        writer = pairs.begin_stream(net, 0, 6)
        time.sleep(1)
        if has_trigger:
            shutil.copytree(net.disk(0), backup)
        moves.cut([0, 1], [2, 3])
        writer.send(b"%x\r\n%s\r\n0\r\n\r\n" % (800_000, os.urandom(800_000)))
        root = json.loads(writer.getresponse().read())["root"]
        assert isinstance(net.get(1, root, 10_000), bytes)
        time.sleep(2)
        net.kill(0)
        moves.heal()
        moves.cut([1])
        net.wipe(0)
        shutil.copytree(backup, net.disk(0))
        net.start(0)
        for slot in range(6, 10):
            net.advance(slot)
            time.sleep(0.3)
        net.ready([0, 2, 3])
        verdict = pairs.read_stream(net, 2, 6, 15_000)[1]["verdict"]
        moves.heal()
        time.sleep(5)
        status = net.call(2, f"/v1/blocks/{root}/certificate?timeout_ms=12000")[0]
        print(f"the reader is told {verdict}; a certificate later gives {status}")
        return not (verdict == "abandoned" and isinstance(net.get(2, root, 12_000), bytes))


moves.conclude(trial)
