"""Faults of the links between nodes, by nftables. They strike UDP only, so the API still answers.

Rules go by the processes' own ports, whatever addresses have moved. A packet is marked as it is
sent and dropped as it arrives, since its sender would get an error from an earlier drop.
"""

import threading

from .sandbox import run

TABLE = """table inet links {
    set sent { type inet_service . inet_service; flags dynamic; timeout 30s; }
    chain nat_filter { }
    chain faults { }
    chain output { type filter hook output priority 0; jump nat_filter; jump faults; }
    chain input { type filter hook input priority 0; meta mark 1 drop; }
    chain forward {
        type filter hook forward priority 0; jump nat_filter; jump faults; meta mark 1 drop;
    }
}"""


def _nft(text):
    run("nft", "-f", "-", stdin=text)


def _ports(side, nodes):
    """Matches these nodes, or with None every node."""
    if nodes is None:
        return "meta l4proto udp"
    return f"udp {side} {{ {', '.join(str(node.port) for node in nodes)} }}"


class LinkFault:
    """It lasts until its `heal`, the end of its `with`, or `Links.heal`."""

    def __init__(self, links, matches):
        self.links, self.matches = links, matches

    def heal(self):
        self.links.heal(self)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.heal()


class Links:
    def __init__(self, record):
        self.record, self.faults, self._lock, self._has_table = record, [], threading.Lock(), False

    def cut(self, nodes, others=None, one_way=False):
        """Drops all between `nodes` and `others`, which by default are all nodes, `nodes` included.
        With `one_way`, `nodes` still hear the others."""
        return self.lose(100, nodes, others, one_way)

    def partition(self, *sides):
        """Nodes hear their own side, and nodes that are on no side."""
        pairs = [(one, other) for one in sides for other in sides if one is not other]
        return self.drop(*(f"{_ports('sport', a)} {_ports('dport', b)}" for a, b in pairs))

    def deafen(self, nodes):
        """These nodes hear nobody, and are still heard."""
        return self.drop(_ports("dport", nodes))

    def lose(self, percent, nodes=None, others=None, one_way=False):
        """Like `cut`, for a random share of the packets. By default it strikes every link."""
        chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        there = f"{_ports('sport', nodes)} {_ports('dport', others)} {chance}"
        back = f"{_ports('sport', others)} {_ports('dport', nodes)} {chance}"
        return self.drop(there) if one_way or nodes is others else self.drop(there, back)

    def drop(self, *matches):
        """Drops whatever one of these nftables expressions matches, such as `tcp dport 2379`."""
        fault = LinkFault(self, matches)
        with self._lock:
            self.faults.append(fault)
            self._note()
            self._apply()
        return fault

    def heal(self, fault=None):
        """Ends one fault, or all."""
        with self._lock:
            self.faults = [it for it in self.faults if fault not in (None, it)]
            self._apply()
            self._note()

    def behind_nat(self, node):
        """The node hears only those to which it has sent in the last 30 s."""
        rule, port = "add rule inet links nat_filter udp", node.port
        self._change(
            f"{rule} sport {port} update @sent {{ udp sport . udp dport }}",
            f"{rule} dport {port} udp dport . udp sport != @sent meta mark set 1",
        )

    def move_address(self, node, to, seen_by=None):
        """Has the address of `node` lead to the node `to`, as a floating address does."""
        self.record.add("address_moved", node=node.number, to=to.number)
        rule = f"{_ports('sport', seen_by)} udp dport {node.port} dnat to {to.address}"
        chains = "".join(
            f"chain {hook} {{ type nat hook {hook} priority -100; {rule}; }}; "
            for hook in ("output", "prerouting")
        )
        _nft(f"table ip moved {{ {chains} }}")

    def _note(self):
        self.record.add("links", dropped=[match for it in self.faults for match in it.matches])

    def _apply(self):
        matches = [match for fault in self.faults for match in fault.matches]
        rules = (f"add rule inet links faults {match} meta mark set 1" for match in matches)
        self._change("flush chain inet links faults", *rules)

    def _change(self, *commands):
        _nft("\n".join([*[TABLE] * (not self._has_table), *commands]))
        self._has_table = True
