"""Plays the random histories of linked files that are known to fail. A change to the product can shift one, so a pass proves nothing."""

# Needs luck.

import subprocess, sys

HISTORIES = [("TestUndoOfRandomChanges", 3977), ("TestHonestDevicesInAnyOrder", 29493)]


def fails(test, seed):
    command = ["go", "test", "./internal/rules/folder", "-run", f"^{test}$/^{seed}$", "-args", f"-seeds={seed + 1}"]
    return f"--- FAIL: {test}/{seed}" in subprocess.run(command, capture_output=True, text=True).stdout


failed = [history for history in HISTORIES if fails(*history)]
print("these fail:", failed)
sys.exit(bool(failed))
