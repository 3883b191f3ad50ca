"""Replays a seeded schedule that is known to fail."""

import subprocess, sys


def replay(complaint: str, *command: str) -> None:
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(done.stdout[-4000:])
    sys.exit(0 if done.returncode == 0 else 1 if complaint in done.stdout else 2)
