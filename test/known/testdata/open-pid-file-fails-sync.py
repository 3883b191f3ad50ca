"""In a folder with ignore rules, a program keeps its pid file open. It has made that with O_EXCL, and only its owner may read it.
Promised: `sync` puts what has been written to open files on two devices.
What happens: nothing tells the file from the next version of an ignored one, so it stays here, and `sync` fails until it is closed.
So it is with a table that MariaDB has just made beside an ignored file.
With CONTROL=1 anyone may read it."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("echo '*.o' > .lockboxignore", a.mount)
    sync(a, b)
    server = Program()
    try:
        server(f"fd = os.open('{a.mount}/pid', os.O_WRONLY | os.O_CREAT | os.O_EXCL, {0o644 if CONTROL else 0o600}); os.write(fd, b'123')")
        done = a.attempt("sync", "--timeout", "15s")
    finally:
        server.end()
    verdict(done.returncode != 0, f"sync exits {done.returncode}: {done.stderr.decode().strip()}")
