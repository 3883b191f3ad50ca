"""A circle of two has no files yet. With B off, A is killed during its first large save. Nothing was ever saved or synced, so
`verify` must not say that synced changes are lost, and `ls` should work. With CONTROL=1 a small file is synced first."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab")
    CONTROL and a.put("small", b"x")
    b.stop()
    put = sp.Popen(a.command("put", "-", "big"), env=a.env, stdin=sp.PIPE, stderr=sp.DEVNULL)
    put.stdin.write(os.urandom(30 << 20))
    put.stdin.flush()
    until(lambda: list(a.home.glob("store/chunks/*.pack")), "chunks are written")
    a.stop(kill=True), put.kill(), put.wait()
    verify = a.up().attempt("verify")
    listing = a.attempt("ls")
    verdict(verify.returncode or listing.returncode, f"state {a.status()['state']}; verify: {said(verify)}; ls: {said(listing)}")
