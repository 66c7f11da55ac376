"""The rig of ../grants."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "grants"))

from leases import (
    PORT,
    Network,
    block,
    conclude,
    cut,
    happens,
    heal,
    insist,
    signs_soon,
    until,
)
from nodes import SWELL

__all__ = [
    "PORT",
    "SWELL",
    "Network",
    "block",
    "conclude",
    "cut",
    "happens",
    "heal",
    "insist",
    "signs_soon",
    "until",
]
