"""Plays a schedule of the simulator in which a power cut tears a device's first save, and no two devices meet.
The save counts as unsynced for good. A change to the product can shift the schedule, so a pass proves nothing."""

# Needs luck.

import subprocess, sys

played = subprocess.run(["go", "run", "./cmd/lockbox-lab", "sim", "--seed=7800000352", "--seeds=1"], capture_output=True, text=True)
failures = [line for line in played.stdout.splitlines() if line.startswith("seed ")]
print(failures or played.stderr)
sys.exit(1 if failures else 2 if played.returncode else 0)
