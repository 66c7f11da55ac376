"""A stopped node of a key with a spare has a spare's disk, so each of its backups is a spare's."""

import time

from regressions.signing.twins import start_spare, wait_standby
from rig import require, until


def restore_beside_a_spare(net, trigger, end):
    """Takes a backup by the manual, gives the key back, and later restores that backup."""
    node = net.up()[0]
    spare = start_spare(node)
    node.stop()
    backup = node.disk.back_up()
    spare.wait_ready()
    wait_standby(node.start())
    time.sleep(1)
    spare.stop()
    node.wait_ready()
    if end == "crash":
        wait_standby(spare.start())
        time.sleep(1)
        node.kill()
    else:
        node.stop()
        spare.start()
    node.disk.restore(backup) if trigger else node.disk.wipe()
    return node.start(), spare


def test_a_spare_does_not_call_another_spare_active(network, trigger):
    net = network(4, "--slot-ms", 500, schedule=[0])
    hosts = restore_beside_a_spare(net, True, "crash")

    def reasons():
        return {host.readiness().json.get("reason"): host for host in hosts}

    until(lambda: set(reasons()) == {"standby", "awaits_promotion"}, 20, "the two do not settle")
    time.sleep(5)
    require(all(it.status()["signing"]["role"] == "spare" for it in hosts), "one is active")
    done = reasons()["standby" if trigger else "awaits_promotion"].swell("promote")
    assert done.returncode == 0, done.stdout
