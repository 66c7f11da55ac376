"""The checker of the rig's record. It shares no code with Swell. README.md lists its checks."""

from .checks import CHECKS
from .history import Finding, History

__all__ = ["CHECKS", "Finding", "judge"]


def judge(entries, blocks=None, excused=()):
    """Returns every broken promise. `blocks` has the bytes of some digests."""
    history = History(entries, blocks or {})
    unknown = set(excused) - set(CHECKS)
    if unknown:
        raise ValueError(f"there is no check {unknown}")
    return [
        Finding(name, what, entry)
        for name, check in CHECKS.items()
        if name not in excused
        for entry, what in check(history)
    ]
