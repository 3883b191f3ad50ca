"""A's disk is full, and another program takes whatever becomes free, twice a second. The user deletes 500 of 3,000 small files one by one,
and that program is stopped. Deleting a large file must then work, and free its space. With CONTROL=1 there is no such program."""

# Needs luck.

import io
import tarfile

from boxes import *

with world() as w:
    a, b = w.node("a"), w.node("b")
    (w.root / "phrase").write_text(a.json("init", "--name", "a")["phrase"])
    (w.root / "phrase").chmod(0o600)
    a.start()
    until(lambda: a.ask("GET", "status"), "A starts")
    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w") as tar:
        for i in range(3000):
            member = tarfile.TarInfo(f"small/{i}")
            member.size = 1500
            tar.addfile(member, io.BytesIO(os.urandom(member.size)))
    b.run("join", a.json("invite")["code"], "--name", "b")
    b.start()
    until(lambda: b.ask("GET", "status"), "B starts")
    settle([a, b])
    need(http(a.home, "PUT", "tree/", archive.getvalue(), timeout=60)[0] == 200, "the small files are saved")
    a.put("large", os.urandom(8_000_000))
    time.sleep(6)
    fill(a)
    need(http(a.home, "PUT", "files/more?wait=saved", os.urandom(3_000_000))[0] == 507, "the disk is full")

    def take_free_space():
        with open(a.disk / "filler", "ab", 0) as f:
            try:
                while True:
                    f.write(bytes(4096))
            except OSError:
                pass

    refused, sizes = 0, []
    for i in range(500):
        refused += http(a.home, "DELETE", f"files/small/{i * 6}?wait=saved")[0] != 200
        if i % 10 == 0:
            os.environ.get("CONTROL") or take_free_space()
            sizes.append((a.home / "store/reserve").stat().st_size >> 10)
            time.sleep(0.5)
    time.sleep(12)
    removal = a.attempt("rm", "large", "--wait", "saved")
    verdict(removal.returncode != 0, f"{refused} deletions were refused; the reserve in KiB: {sizes[::4]}; rm large: {said(removal)}")
