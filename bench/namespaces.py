"""What the scripts here need in order to work in the lab's network namespaces.

The lab builds every network (crates/lab/src/testnet/kernel.rs): a namespace for each host, with a
capped link from its `eth0` to the device `vN` of a hub that routes. `swell testnet --links kernel`
runs validators in one, and `swell lend-links` hands one over empty. A namespace is named by a path,
as `nsenter --net` takes it.
"""

import subprocess
import sys

# Without the limit on segments, a burst crosses as one packet, and no MTU applies to it.
DEVICE = "mtu 1500 gso_max_segs 1"


def inside(namespace, *command):
    """The command line that runs `command` in a namespace."""
    return ["nsenter", f"--net={namespace}", *map(str, command)]


def shell(namespace, script, stdin=None):
    """Runs a shell script in a namespace, and ends this program if it fails."""
    command = inside(namespace, "sh", "-ec", script)
    done = subprocess.run(command, input=stdin, text=True, capture_output=True)
    if done.returncode:
        sys.exit(f"{script}:\n{done.stdout}{done.stderr}")


def add_host(router, number):
    """Puts a host behind the namespace `router`, on its device `lan`, with no cap of its own.

    Gives the host's namespace and address. The namespace lasts as long as this program, because
    the process that holds it ends when its input does.
    """
    command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
    holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    _holders.append(holder)
    holder.stdout.readline()
    namespace, net = f"/proc/{holder.pid}/ns/net", f"198.19.{255 - number}"
    shell(
        router,
        f"""echo 1 > /proc/sys/net/ipv4/ip_forward
        ip link add lan {DEVICE} type veth peer name eth0 {DEVICE} netns {holder.pid}
        ip address add {net}.1/30 dev lan
        ip link set lan up""",
    )
    shell(
        namespace,
        f"""ip address add {net}.2/30 dev eth0
        ip link set eth0 up
        ip route add default via {net}.1""",
    )
    return namespace, f"{net}.2"


_holders = []
