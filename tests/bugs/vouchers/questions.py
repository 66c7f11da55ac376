"""The rig of ../large and the questions of ../knowledge, for the scripts beside this file."""

import importlib
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent / "knowledge"))
asking = importlib.import_module("asking")
ask, certify, crowd = asking.ask, asking.certify, asking.crowd
is_denial, stream_end = asking.is_denial, asking.stream_end
