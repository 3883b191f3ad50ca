"""Plays three schedules of the simulator that fail. In one, a file that a device brought back is gone after its second join.
A change to the product can shift them, so a pass proves nothing."""

# Needs luck.

import subprocess, sys

failures = []
for seed in 5500018050, 5500006424, 5500015721:
    played = subprocess.run(["go", "run", "./cmd/lockbox-lab", "sim", f"--seed={seed}", "--seeds=1"], capture_output=True, text=True)
    failures += [line for line in played.stdout.splitlines() if line.startswith("seed ")]
print(failures or played.stderr)
sys.exit(1 if failures else 2 if played.returncode else 0)
