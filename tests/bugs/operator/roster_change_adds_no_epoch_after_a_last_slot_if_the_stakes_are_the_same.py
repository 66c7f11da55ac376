"""Each epoch names its last slot. Before it ends, the maintainer runs the documented command that
takes the stakes from CometBFT: `roster change --add ... --stakes FILE --last-slot N`. No stake has
changed this time. The command exits with 0, adds no epoch, and the network halts. In the control
one stake has changed."""

import json
import os
import signal
import subprocess
import time

from operators import PORT, SWELL, Network, conclude


def trial(has_trigger):
    with Network(1) as net:
        os.remove(net.roster)
        net.homes, net.keys, net.nodes = [], [], [0, 1, 2, 3]
        for node in net.nodes:
            net.join("--address", f"127.0.0.1:{PORT + node}", "--consensus", f"v{node}")
        entries = [f"{home}/entry.toml" for home in net.homes]

        def stakes(*powers):
            listed = [
                {"name": f"v{node}", "pub_key": {"value": f"key{node}"}, "power": str(power)}
                for node, power in enumerate(powers)
            ]
            json.dump({"validators": listed}, open(f"{net.folder}/stakes.json", "w"))
            return ["--stakes", f"{net.folder}/stakes.json"]

        subprocess.run(
            [
                SWELL,
                "roster",
                "new",
                net.roster,
                *entries,
                *stakes(5, 5, 5, 5),
                "--told-slots",
                "--schedule",
                "0",
                "--last-slot",
                "9",
            ],
            check=True,
            capture_output=True,
        )
        net.start_all()
        net.advance(5)
        adds = [word for entry in entries for word in ("--add", entry)]
        done = subprocess.run(
            [
                SWELL,
                "roster",
                "change",
                net.roster,
                *adds,
                *stakes(5, 5, 5, 5 if has_trigger else 6),
                "--last-slot",
                "19",
            ],
            capture_output=True,
            text=True,
        )
        print(
            f"swell roster change exits with {done.returncode}:",
            (done.stdout + done.stderr).splitlines()[0].replace(net.folder, "."),
        )
        if done.returncode:
            assert has_trigger
            return True
        for process in net.process.values():
            process.send_signal(signal.SIGHUP)
        time.sleep(3)
        net.advance(10)
        status, answer = net.call(0, "/v1/slots/10/block?wait=dispersed", b"block")
        print(
            "publishing in slot 10:",
            status,
            answer.get("error", ""),
            "; /readyz:",
            [net.call(node, "/readyz")[0] for node in net.nodes],
        )
        return status == 200


conclude(trial)
