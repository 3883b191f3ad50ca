"""A rescued machine puts a lost file back to a version that nobody supplies, and does so again each second.
The schedule then makes over 8,000 changes to the disks. Any change may shift it."""

import subprocess, sys

command = "go run ./cmd/lockbox-lab sim --trace --seed 8200000091 --scene=mishap-three".split()
with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, errors="replace") as sim:
    loops = any("disk #8000 " in line for line in sim.stdout)
sys.exit(1 if loops else 2 if sim.returncode else 0)
