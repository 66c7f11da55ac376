"""The rigs of ../connectors, for the scripts beside this file."""

import importlib
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "connectors"))
cluster, comet = importlib.import_module("cluster"), importlib.import_module("comet")
