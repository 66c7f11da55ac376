"""The script beside this one, with --backup: the third signer returns on an old disk."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--backup")
name = "a_signers_old_or_new_disk_hides_its_latest_certified_header.py"
runpy.run_path(str(Path(__file__).with_name(name)), run_name="__main__")
