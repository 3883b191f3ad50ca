"""A folder is copied out with `get`, and the device founds a new circle. Another device then edits one file, deletes one and renames one.
A `put` of the untouched copy must leave all three alone. CONTROL=1 founds no new circle."""

from circle_lib import *

with world() as w:
    (a,) = w.circle("a")
    for name in ("edited", "deleted", "moved"):
        a.put("d/" + name, b"old " + name.encode(), "saved")
    a.run("get", "d", w.root / "copy")
    if not CONTROL:
        new_circle(w, a)
        up(a)
        until(lambda: state(a) == "member", "the new circle starts")
    b = w.join("b", a)
    settle([a, b])
    b.put("d/edited", b"newer")
    b.run("rm", "d/deleted")
    b.run("mv", "d/moved", "d/renamed")
    settle([a, b])
    before = contents(a)
    print("put:", said(a.attempt("put", w.root / "copy", "d")))
    verdict(contents(a) != before, f"the folder has {contents(a)}")
