"""D puts a unit (an edit, a deletion and a new file) while A is off, and loses its content. A changes the unit meanwhile.
D's side then shows with the deletion and without the rest, a state that no device had. With CONTROL=1 D keeps its content."""

from depot_lib import *

with world() as w:
    a, d = w.circle("ad")
    unit = w.root / "u"
    unit.mkdir()
    for name in ".lockboxunit", "f", "old":
        (unit / name).write_text("1")
    d.run("put", unit, "u")
    settle([a, d]), a.stop()
    (unit / "f").write_text("2"), (unit / "old").unlink(), (unit / "new").write_text("2")
    d.run("put", unit, "u", "--wait", "saved")
    time.sleep(2), d.stop(kill=True)
    CONTROL or shutil.rmtree(d.home / "store/chunks")
    a.up().put("u/f", b"3", "saved")
    d.up(), time.sleep(5)
    for device in d, a, d, a:
        device.attempt("sync", "--wait", "all", "--timeout", "10s")
    sides = {}
    for path, data in a.folder().items():
        top, name = path.split("/")
        sides.setdefault(top, {})[name] = data
    had = [{".lockboxunit": b"1", **s} for s in ({"f": b"1", "old": b"1"}, {"f": b"2", "new": b"2"}, {"f": b"3", "old": b"1"})]
    verdict(any(side not in had for side in sides.values()), f"A has {sides}")
