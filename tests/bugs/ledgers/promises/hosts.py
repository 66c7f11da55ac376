"""The rig of ../../record, in which each node has a network namespace of its own."""

import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[4]
sys.path.append(str(REPOSITORY / "tests/bugs/record"))

from rig import SWELL, Rig, Small, isolate, now, read_body, read_head, sh, sleep, until  # noqa: E402

__all__ = [
    "SWELL",
    "Rig",
    "Small",
    "isolate",
    "now",
    "read_body",
    "read_head",
    "sh",
    "sleep",
    "until",
]
