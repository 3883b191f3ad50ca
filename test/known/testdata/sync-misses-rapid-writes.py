"""A program writes 5 MB to a new file on the mount, calls syncfs(2), and keeps the file open. The device is killed at once.
After syncfs, writes are on the disk, so the file must be there after a restart. With CONTROL=1 the call is fsync."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    b.stop()
    code = f"""import ctypes, os, sys
f = os.open('f', os.O_WRONLY | os.O_CREAT)
os.write(f, b'new' * 1_700_000)
print(ctypes.CDLL(None).{'fsync' if CONTROL else 'syncfs'}(f), flush=True)
sys.stdin.read()
os._exit(0)"""
    p = sp.Popen([sys.executable, "-c", code], cwd=a.mount, stdin=sp.PIPE, stdout=sp.PIPE)
    need(p.stdout.readline() == b"0\n", "the call succeeds")
    a.stop(kill=True), p.communicate()
    files = a.up().member().contents()
    verdict(b"new" * 1_700_000 not in files.values(), f"after the restart the files have {list(map(len, files.values()))} bytes")
