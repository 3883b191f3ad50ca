"""A program writes to a new file in a unit, calls syncfs(2), and keeps the file open. The device is killed at once.
After syncfs, writes are on the disk, so the file must be there after a restart. With CONTROL=1 the call is fsync."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    b.stop()
    (a.mount / "unit").mkdir()
    (a.mount / "unit/.lockboxunit").write_text("\n")
    a.run("sync", "--wait", "saved")
    code = f"""import ctypes, os, sys
f = os.open('unit/f', os.O_WRONLY | os.O_CREAT)
os.write(f, b'new')
print(ctypes.CDLL(None).{'fsync' if CONTROL else 'syncfs'}(f), flush=True)
sys.stdin.read()
os._exit(0)"""
    p = sp.Popen([sys.executable, "-c", code], cwd=a.mount, stdin=sp.PIPE, stdout=sp.PIPE)
    need(p.stdout.readline() == b"0\n", "the call succeeds")
    a.stop(kill=True), p.communicate()
    files = a.up().member().contents()
    verdict(b"new" not in files.values(), f"after the restart the files have {list(map(len, files.values()))} bytes")
