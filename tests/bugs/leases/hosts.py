"""The rig of ../grants."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "grants"))

from leases import (
    PORT,
    Network,
    block,
    both_sign,
    conclude,
    cut,
    happens,
    heal,
    insist,
    move_address,
    part,
    reports_equivocation,
    signs_soon,
    start_spare,
    until,
)
from nodes import SWELL

__all__ = [
    "PORT",
    "SWELL",
    "Network",
    "block",
    "both_sign",
    "conclude",
    "cut",
    "happens",
    "heal",
    "insist",
    "move_address",
    "part",
    "reports_equivocation",
    "signs_soon",
    "start_spare",
    "until",
]
