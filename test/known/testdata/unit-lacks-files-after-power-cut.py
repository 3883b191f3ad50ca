"""Plays a schedule of units in which a device, after a power cut, shows a state that no device has had.
A change to the product can shift it, so a pass proves nothing."""

# Needs luck.

import subprocess, sys

played = subprocess.run(["go", "test", "./test/foldersim", "-run", "TestUnits$/^109$", "-args", "-seed=109", "-seeds=1"], capture_output=True, text=True)
print(played.stdout[-600:], played.stderr)
sys.exit(1 if "no device has had" in played.stdout else 2 if played.returncode else 0)
