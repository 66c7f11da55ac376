#!/usr/bin/env python3
"""Two edits that must be refused. The control makes neither, and both files must pass.

1. POST /v1/certificates/verify, with a made-up `aggregate` of all validators beside true receipts.
2. `swell verify certificate`, with false `signed_stake` and `total_stake` in a set whose stakes add
up to over 2^64."""

import json

from nodes import Network, conclude, word


def trial(has_trigger):
    with Network(6, "--told-slots", "--schedule", 0, stakes=[9 * 10**18] * 6) as net:
        net.start_all()
        net.each(lambda node: net.tell(node, 1))
        status, published = net.insist(0, "/v1/slots/1/block?wait=dispersed", b"a block")
        assert status == 200, published
        certificate = dict(published["certificate"])
        if has_trigger:
            certificate["aggregate"] = {"set": "00" * 8, "signers": "3f", "signature": "00" * 48}
            published["signed_stake"] += 1000
            published["total_stake"] -= 1000
        at_node = net.insist(1, "/v1/certificates/verify", certificate)
        with open(f"{net.folder}/answer.json", "w") as file:
            json.dump(published, file)
        offline = net.run("verify", "certificate", file.name, "--roster", net.roster)
        print("1. the node:", word(at_node), "\n2. swell verify exits with", offline.returncode)
        passed = [at_node[0] == 200, offline.returncode == 0]
        return not any(passed) if has_trigger else all(passed)


conclude(trial)
