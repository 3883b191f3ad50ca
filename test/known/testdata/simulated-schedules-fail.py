"""Plays the simulator's schedules that are known to fail. A change to the product can shift a schedule, so a pass proves nothing."""

# Needs luck.

import subprocess, sys

SCHEDULES = [(915000003, 233), (790007995, 0)]

failed = [
    seed
    for seed, crash in SCHEDULES
    if subprocess.run(["go", "run", "./cmd/lockbox-lab", "sim", "--trace", f"--seed={seed}", f"--crash-at={crash}"], capture_output=True).returncode
]
print("these fail:", failed)
sys.exit(bool(failed))
