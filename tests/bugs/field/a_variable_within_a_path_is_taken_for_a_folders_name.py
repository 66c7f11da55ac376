"""The config has `data_dir = "/…/$USER/data"`. A path with a `$VARIABLE` must be refused, or at
least not be taken literally. Here the node's real directory is at the expanded path, with a
supplied block in it.

Control: the path written out."""

import os
import signal

from field import Network, conclude


def trial(has_trigger):
    with Network(1, "--slot-ms", 1000) as net:
        config, env, block = (
            f"{net.homes[0]}/config.toml",
            os.environ | {"USER": "alice"},
            os.urandom(5000),
        )
        text = open(config).read()

        def start(user):
            open(config, "w").write(
                text.replace('data_dir = "data"', f'data_dir = "{net.folder}/home/{user}/data"')
            )
            return net.start(0, env=env)

        assert start("alice")
        net.ready([0])
        root = net.call(0, "/v1/blocks", block)[1]["root"]
        net.kill(0, signal.SIGTERM)
        if not start("$USER" if has_trigger else "alice"):
            print("refused:", net.log(0).splitlines()[-1])
            return True
        net.ready([0])
        got, folders = net.get(0, root), os.listdir(f"{net.folder}/home")
        print(
            "folders:",
            folders,
            "the supplied block:",
            "is there" if got == block else got,
            "doctor:",
            net.cli(0, "doctor").returncode,
        )
        return "$USER" not in folders


conclude(trial)
