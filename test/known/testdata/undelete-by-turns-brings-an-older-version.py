"""`restore PATH` undeletes a file (docs/reference/folder.md).

A laptop edits a file and deletes it before the edit is deposited.
Its `sync --wait deposited` succeeds, and it loses power. On the desktop,
`restore` succeeds with the version before that edit, and does not say so.

CONTROL=1 has the edit deposited before the deletion.
"""

from depot_lib import CONTROL, said, settle, verdict, world

names = [f"report{i}" for i in range(12)]
with world() as w:
    laptop, desktop = w.personal("laptop", "desktop")
    for name in names:
        laptop.put(name, b"draft")
    settle([laptop, desktop])
    desktop.stop()
    laptop.stop()
    laptop.wake(mount=True).run("sync", "--wait", "deposited")
    for name in names:
        with open(laptop.mount / name, "ab") as f:
            f.write(b" and end")
        if CONTROL:
            laptop.run("sync", "--wait", "deposited")
        (laptop.mount / name).unlink()
        laptop.run("sync", "--wait", "deposited")
    laptop.stop(kill=True)
    desktop.wake().run("sync", "--wait", "deposited")
    for name in names:
        restored = desktop.attempt("restore", name, "--wait", "saved")
        got = desktop.read(name)
        if restored.returncode == 0 and got != b"draft and end":
            verdict(True, f"restore gives {said(restored)}, and {got!r}")
    verdict(False, "each came back as it last was, or restore failed")
