"""Plays the simulator's schedule in which a device reads a save of its own as damaged, just after a failed fsync.
A change to the product can shift it, so a pass proves nothing."""

# Needs luck.

import subprocess, sys

played = subprocess.run(["go", "run", "./cmd/lockbox-lab", "sim", "--seed=1400013826", "--seeds=1"], capture_output=True, text=True)
failures = [line for line in played.stdout.splitlines() if line.startswith("seed ")]
print(failures or played.stderr)
sys.exit(1 if failures else 2 if played.returncode else 0)
