"""The rigs of ../upkeep and ../keepers, for the scripts beside this file."""

import importlib
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "upkeep"))
upkeep, steps = importlib.import_module("upkeep"), importlib.import_module("steps")
