"""After an undo, a member that returns gives a restored unit's name to the thief's later side.

Promised: the device that undid an evicted device's changes does so again as members connect, and says what waits for approval.

What happens: a bundle is undone while a member is off. The thief changes it again afterwards, and only that member gets this.
When it returns, the thief's side has the name, and the restored one is the conflict copy.

CONTROL=1 uses a plain directory.
"""
from cli_lib import *

with world() as w:
    home, drawer, stolen = w.circle(["home", "drawer", "stolen"], mount=True)
    top = "doc" if CONTROL else "doc.pages"
    do(f"mkdir {top}; echo mine > {top}/a", home.mount)
    meet(home, drawer, stolen)
    then = moment()
    do(f"echo junk > {top}/a", stolen.mount)
    meet(stolen, home, drawer)
    drawer.stop()
    stolen.stop()
    evicted = home.attempt("evict", "stolen", "--yes")
    need(len(home.status()["members"]) == 2, said(evicted))
    home.run("restore", "--device", "stolen", "--since", then, "--wait", "saved")
    home.stop()
    moment()
    drawer.up()
    stolen.up()
    stolen.run("put", "-", f"{top}/a", data=b"more junk\n")
    meet(stolen, drawer)
    stolen.stop()
    home.up()
    meet(home, drawer)
    for _ in range(20):
        if (got := home.run("cat", f"{top}/a")) == b"mine\n":
            break
        time.sleep(1)
    verdict(got != b"mine\n", f"{top}/a has {got!r}; status has the problems {home.json('status')['problems']}")
