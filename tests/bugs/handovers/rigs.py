"""The rigs of ../releases and ../twins, for the scripts beside this file."""

import importlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "releases"))
moves, pairs, nodes = map(importlib.import_module, ("moves", "pairs", "nodes"))
