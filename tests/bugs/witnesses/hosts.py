"""The rig of ../record, in which each node has a link of its own."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "record"))

from rig import Small, conclude, isolate, now, sh, sleep, until

__all__ = ["Small", "conclude", "isolate", "now", "sh", "sleep", "until"]
