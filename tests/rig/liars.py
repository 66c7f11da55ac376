"""Validators that lie on command. The opening of the `liar` program lists its modes."""

import os
import subprocess

from .steps import require


class Liar:
    """Runs the `liar` program with the keys and addresses of `nodes`, which must not be running.

    In the mode `obey`, `tell` gives it one order at a time. With `strangers` it has so many new
    keys instead, and runs on the host of the first node.
    """

    def __init__(self, program, nodes, seconds, *mode, victims=None, strangers=0):
        network, keys = nodes[0].network, ",".join(str(node.home / "key") for node in nodes)
        environment = dict(os.environ)
        if victims is not None:
            environment["VICTIMS"] = ",".join(str(node.number) for node in victims)
        if strangers:
            keys = f"strangers:{strangers}"
        for node in () if strangers else nodes:
            node.note("liar", key=node.key)
        command = [*nodes[0].host.prefix, program, network.roster.path, keys, seconds]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self.process = network.sandbox.spawn(*command, *mode or ["obey"], env=environment, **pipes)

    def tell(self, *words):
        """Gives an order, and returns the answer."""
        print(*words, file=self.process.stdin, flush=True)
        return self.hear()

    def hear(self):
        """The next line that it prints."""
        return require(self.process.stdout.readline().strip(), "the liar does not answer")

    def kill(self):
        self.process.kill()
        self.process.wait()
