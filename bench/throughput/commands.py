"""The same chain, with `swell publish` and `swell get` in place of its own requests."""

import subprocess
import time
from pathlib import Path

from chain import Chain
from cluster import Api, Cluster


class CommandChain(Chain):
    """Blocks pass through files beside the validators' folders."""

    def __init__(self, cluster: Cluster, block_bytes: int, slots: int, window: int) -> None:
        super().__init__(cluster, block_bytes, slots, window)
        for slot in range(1, slots + 1):
            self.file(slot, self.proposer(slot)).write_bytes(self.block(slot))

    def file(self, slot: int, node: int) -> Path:
        return self.cluster.folders[node] / f"block-{slot}"

    def command(self, node: int, *words: str | Path) -> str:
        config = self.cluster.folders[node] / "config.toml"
        command = [self.cluster.swell, *words, "--config", config]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode:
            raise OSError(f"validator {node}: {result.stderr}")
        return result.stdout.strip()

    def publish(self, api: Api, slot: int) -> str:
        api.sent_at = time.perf_counter()
        return self.command(api.node, "publish", self.file(slot, api.node), "--slot", str(slot))

    def fetch(self, api: Api, slot: int, root: str, buffer: bytearray) -> bytearray:
        path = self.file(slot, api.node)
        self.command(api.node, "get", root, "--out", path)
        with path.open("rb") as file:
            is_whole = file.readinto(buffer) == len(buffer) and not file.read(1)
        path.unlink()
        return buffer if is_whole else bytearray()
