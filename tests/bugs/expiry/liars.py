"""Gives the scripts beside this file the rig of the lying peer."""

import os
import sys

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "peers"))

from net import CONTROL, Net, main  # noqa: E402, F401
