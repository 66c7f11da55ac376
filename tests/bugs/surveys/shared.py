"""The rig of ../ledgers, for the scripts beside this file."""

import importlib
import re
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
