"""One fsync fails under an ignored file (an ext4 on a thin volume that runs out for a moment). The device goes on answering for some
seconds. Meanwhile it must not say that the other ignored files do not exist, nor let a backup by `get` succeed without them.

CONTROL=1: the volume does not run out.
"""

from boxes import *


def thin(w, d):
    d.back = w.root / f"{d.name}.back"
    d.back.mkdir()
    sh("mount", "-t", "tmpfs", "-o", "size=1g", "t", d.back)
    image = d.back / "img"
    sh("mkfs.ext4", "-q", "-m0", "-b4096", "-N4000", "-J", "size=4", image, "900M")
    for lo, hi in re.findall(r"\):(\d+)-(\d+)", sh("debugfs", "-R", "stat <8>", image).stdout.decode()):  # the journal
        sh("fallocate", "-o", int(lo) * 4096, "-l", (int(hi) - int(lo) + 1) * 4096, image)
    sh("fallocate", "-l", "2M", image)
    sh("umount", d.disk)
    sh("mount", "-o", "loop", image, d.disk)


CONTROL = os.environ.get("CONTROL") == "1"
with world() as w:
    (a,) = w.circle("a")
    b = w.node("b")
    thin(w, b)
    b.id = b.json("join", a.json("invite")["code"], "--name", "b")["device"]
    b.up(mount=True)
    a.put(".lockboxignore", b"*.env\n")
    settle([a, b])
    b.put("keys.env", b"the only copy", "saved")
    for attempt in range(3):
        sh("sync", "-f", b.disk)
        v = os.statvfs(b.back)
        if not CONTROL:
            sh("mount", "-o", f"remount,size={(v.f_blocks - v.f_bfree) * v.f_frsize}", b.back)
        r = b.attempt("put", "-", "other.env", "--wait", "saved", data=os.urandom(3000000))
        sh("mount", "-o", "remount,size=1g", b.back)
        need(CONTROL or b"durable" in r.stderr, f"an fsync fails: {said(r)}")
        code, got = http(b.home, "GET", "files/keys.env")[0], b.attempt("get", "/", w.root / f"backup{attempt}")
        omitted = got.returncode == 0 and not (w.root / f"backup{attempt}/keys.env").exists()
        if code == 404 or omitted:
            verdict(True, f"GET keys.env answers {code}; `get /` leaves it out: {omitted} ({said(got)})")
        b.stop(kill=True)
        b.up(mount=True)
        need(b.run("cat", "keys.env") == b"the only copy", "it is there after a restart")
    verdict(False, "no ignored file is denied")
