"""The rig of ../ledgers, for the scripts beside this file."""

import importlib
import re
import shutil
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "ledgers"))
base = importlib.import_module("rig")
conclude, now, sleep, sh, until = base.conclude, base.now, base.sleep, base.sh, base.until


async def join(rig, name, *upstreams):
    """A follower of these hosts, which has yet to start."""
    home = rig.work / name
    flags = [word for it in upstreams for word in ("--follow", f"{it.key}@{it.ip}:7400")]
    said = sh(base.SWELL, "join", "--out", home, *flags)
    return await rig.add(home, re.search("[0-9a-f]{64}", said).group())


async def add_spare(rig, twin):
    """A second host with this one's key, which stands by."""
    home = rig.work / f"spare-{twin.index}"
    shutil.copytree(twin.home, home, ignore=shutil.ignore_patterns("data", "api"))
    spare = await rig.add(home, twin.key)
    await spare.start()
    end = now() + 20
    while not (await spare.ask("/v1/status"))[1]["standby"]:
        assert now() < end, "the spare does not stand by"
        await sleep(0.1)
    return spare
