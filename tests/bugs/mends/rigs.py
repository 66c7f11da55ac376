"""The rigs of ../upkeep and ../knowledge, for the scripts beside this file."""

import importlib
import sys
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parent.parent / it) for it in ("upkeep", "knowledge")]
upkeep, steps, asking = map(importlib.import_module, ("upkeep", "steps", "asking"))
crowd = asking.crowd
