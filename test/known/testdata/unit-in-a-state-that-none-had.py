"""Six schedules of TestUnits each show a unit in a state that no device had. They repeat, but any change to the frames, jobs or
random draws of a replica gives a seed another schedule. So a pass does not show that the bug has gone: run some thousands of fresh seeds."""

# Needs luck.

import subprocess, sys, tempfile
from pathlib import Path

SEEDS = 9205, 9218, 11013, 11059, 11083, 11147

with tempfile.TemporaryDirectory() as scratch:
    program, shown, failed = Path(scratch, "foldersim.test"), False, False
    if subprocess.run(["go", "test", "-c", "-o", program, "./test/foldersim"]).returncode:
        sys.exit(2)
    for seed in SEEDS:
        run = subprocess.run([program, f"-test.run=^TestUnits$/^{seed}$", f"-seed={seed}", "-seeds=1"], capture_output=True, text=True)
        bad = [line.strip() for line in run.stdout.splitlines() if "a state that no device has had" in line]
        print(seed, *bad)
        shown, failed = shown or bool(bad), failed or run.returncode != 0
sys.exit(1 if shown else 2 if failed else 0)
