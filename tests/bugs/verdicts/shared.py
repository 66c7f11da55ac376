"""The rigs of ../keepers and ../knowledge, for the scripts beside this file."""

import importlib
import sys
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parent.parent / it) for it in ("keepers", "knowledge")]
steps, asking = importlib.import_module("steps"), importlib.import_module("asking")
ask, crowd, stream_end = asking.ask, asking.crowd, asking.stream_end
