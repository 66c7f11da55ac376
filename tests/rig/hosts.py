"""Where a node runs: on the case's loopback, or on a host of its own behind a router.

The router is the case's own network namespace. Host N has the address 10.61.N.2, and reaches a
server that the case starts at 10.61.N.1.
"""

import contextlib
import subprocess

from .sandbox import LIBC, NEW_NETWORK, returning_to_this_network, run
from .steps import SetupError, require

# Shows a process the boot id in the file $0, and the namespace's inode of the file $1.
POSE = """mount -t tmpfs none /proc && mkdir -p /proc/sys/kernel/random /proc/thread-self/ns &&
cp "$0" /proc/sys/kernel/random/boot_id && touch /proc/thread-self/ns/net &&
mount --bind "$1" /proc/thread-self/ns/net && shift && exec "$@" """


class Loopback:
    ip, prefix = "127.0.0.1", ()

    def entered(self):
        return contextlib.nullcontext()

    def cap(self, *_, **__):
        raise SetupError("only a host's link can be capped: pass `hosts=True` to the network")


class Host:
    """A network namespace. `prefix` runs a command in it."""

    def __init__(self, sandbox, number):
        self.sandbox, self.device = sandbox, f"host{number}"
        self.ip, self.router = f"10.61.{number}.2", f"10.61.{number}.1"
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        holder = sandbox.spawn("unshare", "-n", "sh", "-c", "echo; exec cat", **pipes)
        holder.stdout.readline()
        self.namespace = f"/proc/{holder.pid}/ns/net"
        self.prefix = ["nsenter", f"--net={self.namespace}"]
        outside = f"""link add {self.device} type veth peer name eth0 netns {holder.pid}
            addr add {self.router}/24 dev {self.device}
            link set {self.device} up"""
        inside = f"""link set lo up
            link set eth0 gso_max_segs 1 up
            addr add {self.ip}/24 dev eth0
            route add default via {self.router}"""
        run("sysctl", "-qw", "net.ipv4.ip_forward=1")
        run("ip", "-batch", "-", stdin=outside)
        run(*self.prefix, "ip", "-batch", "-", stdin=inside)

    @contextlib.contextmanager
    def entered(self):
        """Sockets that the calling thread opens meanwhile belong to this host."""
        with returning_to_this_network(), open(self.namespace) as namespace:
            require(LIBC.setns(namespace.fileno(), NEW_NETWORK) == 0, "cannot enter the host")
            yield

    def cap(self, up_mbps=None, down_mbps=None, queue_ms=50):
        """Gives the link these rates, with a drop-tail queue each way."""
        for prefix, device, mbps in ((self.prefix, "eth0", up_mbps), ((), self.device, down_mbps)):
            if mbps:
                rate = f"rate {int(mbps * 1000)}kbit burst {max(6000, int(mbps * 250))}"
                queue = f"root tbf {rate} latency {queue_ms}ms"
                run(*prefix, "tc", "qdisc", "replace", "dev", device, *queue.split())


def pose_as(node, boot_id):
    """From its next start, the node sees this boot id, and one network namespace with all others
    that pose. Machines that were cloned from a running one have the same of both."""
    boot, namespace = node.network.logs / f"boot-{node.number}", node.sandbox.folder / "namespace"
    boot.write_text(f"{boot_id}\n")
    namespace.touch()
    node.prefix = ["unshare", "-m", "sh", "-c", POSE, boot, namespace]
