"""A command that is stopped and continued while it waits, as by Ctrl-Z and `fg`."""

import signal
import subprocess
import time

import pytest

from regressions.chains import ONE_PROPOSER
from rig import block


@pytest.mark.bug("O78")
def test_a_get_over_the_unix_socket_outlasts_a_pause(network, trigger):
    net = network(4, *ONE_PROPOSER)
    node, socket, file = net[1], net.folder / "api.sock", net.folder / "block"
    node.configure(api_socket=str(socket))
    net.up().advance(1)
    file.write_bytes(data := block())
    root = subprocess.check_output([net.build, "root", file], text=True).strip()
    target = "--api", f"unix:{socket}", "--config", node.config
    get = net.sandbox.spawn(net.build, "get", root, "--out", net.folder / "got", *target)
    time.sleep(1)
    if trigger:
        get.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        get.send_signal(signal.SIGCONT)
    net[0].publish(1, data)
    assert get.wait() == 0
