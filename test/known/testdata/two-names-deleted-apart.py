"""Plays the schedule in which two devices each delete one of a file's two names. A change to the product can shift it, so a pass proves nothing."""

# Needs luck.

import subprocess, sys

command = ["go", "run", "./cmd/lockbox-lab", "sim", "--trace", "--seed=915000003", "--crash-at=233"]
failed = subprocess.run(command, capture_output=True).returncode != 0
print("the schedule fails:", failed)
sys.exit(failed)
