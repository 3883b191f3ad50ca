"""c deposits a save, hands it to b while the hubs are out of reach, and leaves. b goes off.
d wakes, and its sync with the depot lacks the save. CONTROL=1: c stays."""

from boxes import *

with world() as w:
    enrol = w.org()
    b, c, d = (w.node(n) for n in "bcd")
    def up(x):
        x.start()
        until(lambda: (x.ask("GET", "status") or {}).get("state") == "member", "up")
    def down(x):
        x.stop(True)
        sp.run(["umount", "-l", x.mount], capture_output=True)
    f = b.json("init", "--name", "b", *enrol)
    b.id = f["device"]
    (w.root/"phrase").write_text(f["phrase"])
    (w.root/"phrase").chmod(0o600)
    up(b)
    for x in c, d:
        x.id = x.json("join", b.json("invite")["code"], "--name", x.name)["device"]
        up(x)
    agree([b, c, d])
    b.put("old", b"1")
    settle([b, c, d])
    time.sleep(2)
    down(b)
    down(d)
    time.sleep(1)
    c.put("f", b"new", "deposited")
    time.sleep(2)
    b.cut(w.hubs)
    up(b)
    b.attempt("sync")
    if os.environ.get("CONTROL") != "1":
        c.run("leave", "--yes")
    time.sleep(1)
    down(b)
    down(c)
    up(d)
    time.sleep(2)
    r = d.attempt("sync", "--wait", "deposited")
    verdict(r.returncode == 0 and "f" not in d.folder(), said(r) + str(d.folder()))
