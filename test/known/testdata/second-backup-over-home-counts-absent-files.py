"""Two backups of a home are made under 0.2.0, the newer while it runs. The older is put back, and the device is upgraded and used, so
it gives out the newer one's pack numbers again. The newer is then copied over the home. A must not go on saying that it has the files
of the packs that this replaces. With CONTROL=1 the home is deleted first. OLD_BIN is the directory of release 0.2.0."""

from disks_lib import *

with world() as w:
    new, w.bin = w.bin, Path(os.environ["LOCKBOX_020_BIN"])
    a, b = w.circle("ab")
    a.stop(), sh("cp", "-a", a.home, w.root / "older"), start(a), settle([a, b])
    a.put("early", os.urandom(600000))
    sh("cp", "-a", a.home, w.root / "newer")
    a.run("rm", "early")
    b.run("history", "--purge", "--yes")
    a.stop(), b.stop()
    shutil.rmtree(a.home), sh("cp", "-a", w.root / "older", a.home)
    w.bin = new
    start(b), start(a), member(a, 60), settle([a, b])
    files = {f"f{i}": os.urandom(200000) for i in range(8)}
    for name, data in files.items():
        a.put(name, data)
    a.stop()
    CONTROL and shutil.rmtree(a.home)
    sh("cp", "-a", f"{w.root}/newer/.", a.home)
    start(a), member(a, 60), settle([a, b])
    time.sleep(3)
    claimed = [e["path"] for e in a.json("ls", "-l") if e["local"] and e["copies"] == 2]
    safe = status(a)["safe"]
    b.stop()
    absent = [p for p in claimed if a.attempt("cat", p).stdout != files[p]]
    verdict(absent, f"after sync --wait all, A says safe={safe} and has {len(claimed)} files; with B off it cannot read {absent}")
