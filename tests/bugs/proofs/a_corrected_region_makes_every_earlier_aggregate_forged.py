#!/usr/bin/env python3
"""The operators correct one validator's region in the roster, and restart all together, as
known-issues.md tells them to. With --address, they remove its address instead. Keys, stakes, seed
and turns stay the same.

The aggregate certificate of a retained block, made before that, must not be called forged. The
control restarts with the roster as it was."""

import json
import os
import re
import signal
import sys

from nodes import PORT, Network, conclude, word


def trial(has_trigger):
    with Network(8, "--told-slots", "--schedule", 0) as net:
        text = open(net.roster).read()

        def line(node):
            return f'address = "127.0.0.1:{PORT + node}"\n'

        def with_regions(regions):
            return re.sub(
                r'address = "127.0.0.1:(\d+)"\n',
                lambda it: f'{it[0]}region = "{regions[int(it[1]) - PORT]}"\n',
                text,
            )

        regions = ["europe"] * 4 + ["asia"] * 4
        open(net.roster, "w").write(with_regions(regions))
        net.start_all()
        net.each(lambda node: net.tell(node, 1))
        status, published = net.insist(0, "/v1/slots/1/block?wait=dispersed", os.urandom(5000))
        assert status == 200, published
        status, aggregate = net.certificate(
            1, published["root"], threshold="two_thirds", timeout_ms=20_000
        )
        assert status == 200 and net.insist(2, "/v1/certificates/verify", aggregate)[0] == 200
        file = f"{net.folder}/certificate.json"
        json.dump(aggregate, open(file, "w"))

        def offline():
            return net.run("verify", "certificate", file, "--roster", net.roster)

        net.each(lambda node: net.kill(node, signal.SIGTERM))
        if has_trigger and "--address" in sys.argv:
            open(net.roster, "w").write(with_regions(regions).replace(line(7), ""))
        elif has_trigger:
            # A correction matters if it moves somebody to another lane, which most do.
            for node in net.nodes:
                open(net.roster, "w").write(
                    with_regions([*regions[:node], regions[7 - node], *regions[node + 1 :]])
                )
                if offline().returncode:
                    break
        try:
            net.start_all()
        except AssertionError:
            assert has_trigger
            print("the nodes refuse the corrected roster")
            return True
        net.each(lambda node: net.tell(node, 2))
        net.publish(0, 2, b"the chain goes on")
        answers = net.each(lambda node: net.insist(node, "/v1/certificates/verify", aggregate))
        print(
            "the block's receipts:",
            word(net.insist(2, "/v1/certificates/verify", published["certificate"])),
        )
        print("its aggregate:", list(map(word, answers)), answers[0][1].get("message", ""))
        print("swell verify:", (offline().stderr or offline().stdout).strip()[:90])
        return all(status != 422 for status, _ in answers)


conclude(trial)
