"""The rules cover `secret.db`. rsync is copying it onto the mount when the device is locked, and then unlocked.
B must get none of its bytes. With CONTROL=1 rsync ends first."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    a.shell("echo secret.db > .lockboxignore")
    settle([a, b])
    secret = os.urandom(2_000_000)
    (w.root / "secret.db").write_bytes(secret)
    rsync = sp.Popen(["rsync", "-a", "--bwlimit=300", w.root / "secret.db", a.mount], stderr=sp.DEVNULL)
    rsync.wait() if CONTROL else time.sleep(3)
    a.run("lock"), rsync.wait(), a.run("unlock"), a.member()
    settle([a, b]), settle([a, b])
    sent = {p: len(data) for p, data in b.contents().items() if data[:1000] == secret[:1000]}
    verdict(sent, f"B reads the secret in {sent}")
