#!/usr/bin/env python3
"""A chain checks each user's entry with POST /v1/validators/check, and builds its next set from
those that pass.

One entry has a region of 261 bytes (with --port: a port with 300 leading zeros). It passes. Every
node then refuses the set, and after the old set's last slot nobody can publish. The control's
region has 260 bytes."""

import sys

from nodes import PORT, Network, conclude, word


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", 0) as net:
        net.start_all()
        net.each(lambda node: net.tell(node, 1))
        current = net.epoch(2, net.nodes, last_slot=4, schedule=[0])
        assert all(net.insist(node, "/v1/epochs", current)[0] == 204 for node in net.nodes)

        following = net.epoch(5, net.nodes, last_slot=9, schedule=[0])
        if has_trigger and "--port" in sys.argv:
            following["validators"][3]["address"] = f"127.0.0.1:{'0' * 300}{PORT + 3}"
        else:
            following["validators"][3]["region"] = "r" * (261 if has_trigger else 260)
        checks = [
            net.insist(0, "/v1/validators/check", entry)[0] for entry in following["validators"]
        ]
        assert checks[:3] == [204] * 3, checks
        following["validators"] = [
            entry
            for entry, status in zip(following["validators"], checks, strict=False)
            if status == 204
        ]
        answers = [net.insist(node, "/v1/epochs", following) for node in net.nodes]
        print("the checks:", checks, "\nthe set:", list(map(word, answers)), answers[0][1] or "")
        for slot in range(2, 6):
            net.each(lambda node: net.tell(node, slot))
        print(
            "a publish in slot 5:",
            word(net.insist(0, "/v1/slots/5/block?wait=dispersed", b"a block", seconds=10)),
        )
        return all(status == 204 for status, _ in answers)


conclude(trial)
