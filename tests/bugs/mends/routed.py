"""The rig of ../surveys, which cannot share a process with those of rigs.py."""

import importlib
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "surveys"))
sites = importlib.import_module("shared")
