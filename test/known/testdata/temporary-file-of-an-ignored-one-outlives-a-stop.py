"""A program saves an ignored file by way of a temporary one, and the device stops between its fsync or close and its rename.
Promised: an ignored file's bytes stay on their device.
What happens: the temporary file has a name that no rule covers. It is synced after the next start.
With CONTROL=1 the program has done neither."""

from mount_lib import CONTROL, Program, sync, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    a.put(".lockboxignore", b"dump.sql\n")
    a.put("dump.sql", b"secret row", wait="saved")
    sync(a, b)
    writer = Program()
    try:
        writer(f"import tempfile; fd, _ = tempfile.mkstemp(dir='{a.mount}'); os.write(fd, b'secret row' * 50000)")
        writer("pass" if CONTROL else "os.fsync(fd)")
        a.stop(kill=True)
    finally:
        writer.end()
    a.up(mount=True)
    sync(a, b)
    sent = [name for name, data in b.folder().items() if b"secret" in data]
    verdict(sent, f"the other device has {sent}")
