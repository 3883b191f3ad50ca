"""With the disk full, a program maps a file, closes it, changes it through the mapping and unmaps it, and sees no error. Twelve seconds later room is made and the device is killed at once.
A full disk gives `ENOSPC`, and `close` makes a version. So either a call failed, or the change is there after a restart.
With CONTROL=1 the disk is not full."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    a.put("f", os.urandom(30_000_000))
    b.stop()
    CONTROL or fill(a)
    code = "import os,mmap; import ctypes as C; L=C.CDLL(None); L.mmap.restype=C.c_void_p; n=30_000_000; f=os.open('f',os.O_RDWR); m=L.mmap(None,C.c_size_t(n),3,1,f,C.c_long(0)); os.close(f); C.memmove(m,b'NEW!'+os.urandom(n-4),n); assert L.munmap(C.c_void_p(m),C.c_size_t(n))==0"
    r = sp.run([sys.executable, "-c", code], cwd=a.mount, capture_output=True, timeout=60)
    time.sleep(12)
    print(a.status()["verdict"])
    a.stop(kill=True), unfill(a)
    kept = any(v[:4] == b"NEW!" for v in a.up().member().contents().values())
    verdict(r.returncode == 0 and not kept, f"the program: {said(r)}; its change is kept: {kept}")
