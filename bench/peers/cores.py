"""Divides this process's cores between the hosts under test and everything that measures them."""

import contextlib
import os
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

# The thread on which a peer's host joins and hashes its copies for the harness (host/src/lib.rs).
CHECKING_THREAD = "check"


def threads(pid: int) -> list[Path]:
    return list(Path(f"/proc/{pid}/task").iterdir())


def children(pid: int) -> list[int]:
    found = []
    for thread in threads(pid):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            found += [int(child) for child in (thread / "children").read_text().split()]
    return found


def is_validator(pid: int) -> bool:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return b"testnet-validator" in Path(f"/proc/{pid}/cmdline").read_bytes()
    return False


@dataclass(frozen=True)
class Cores:
    """A run starts on the hosts' cores, so that each host sizes its threads for those. The harness then leaves."""

    hosts: frozenset[int]
    harness: frozenset[int]

    @classmethod
    def split(cls, for_hosts: int) -> "Cores":
        ours = sorted(os.sched_getaffinity(0))
        if not 0 < for_hosts < len(ours):
            raise ValueError(f"the hosts need 1 to {len(ours) - 1} of the {len(ours)} cores")
        return cls(frozenset(ours[:for_hosts]), frozenset(ours[for_hosts:]))

    def enter(self) -> None:
        """What this thread starts from now on is on the hosts' cores."""
        os.sched_setaffinity(0, self.hosts)

    def move(self, moved: Iterable[Path]) -> None:
        for thread in moved:
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), self.harness)

    def leave_to_peers(self, links: int, hosts: list[int]) -> None:
        self.move([*threads(os.getpid()), *threads(links)])
        own = (thread for host in hosts for thread in threads(host))
        self.move(it for it in own if (it / "comm").read_text().strip() == CHECKING_THREAD)

    def leave_to_validators(self, count: int, has_ended: Callable[[], bool]) -> None:
        """Waits until the testnet, which is a child of this process, has started so many validators."""
        while not has_ended():
            for testnet in children(os.getpid()):
                if sum(map(is_validator, children(testnet))) == count:
                    self.move([*threads(os.getpid()), *threads(testnet)])
                    return
            time.sleep(0.05)
