"""Plays a schedule of the simulator in which the receipt of a replaced save names a holder that has only its header.
A change to the product can shift the schedule, so a pass proves nothing."""

# Needs luck.

import subprocess, sys

played = subprocess.run(["go", "run", "./cmd/lockbox-lab", "sim", "--seed=7800009390", "--seeds=1"], capture_output=True, text=True)
failures = [line for line in played.stdout.splitlines() if line.startswith("seed ")]
print(failures or played.stderr)
sys.exit(1 if failures else 2 if played.returncode else 0)
