"""Some bits of A's index, a cache, flip. A finds that while it runs, and rebuilds the index by itself. Meanwhile a program that lists the
mount or opens a synced file must wait or get an error, and never an empty folder or "not found". With CONTROL=1 no bit flips."""

# Needs luck.

from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    (w.root / "docs").mkdir()
    for i in range(5000):
        (w.root / f"docs/{i}").write_bytes(b"%d" % i)
    a.run("put", w.root / "docs", "docs")
    settle([a, b])
    a.restart()
    time.sleep(3)
    wrong = []
    for run in [] if CONTROL else a.home.glob("store/index-*/table-*.run"):
        with open(run, "r+b") as f:
            for at in range(run.stat().st_size // 4, run.stat().st_size // 2, 4096):
                f.seek(at), f.write(b"\xa5\x5a")
    user = a.begin("ls", "-lR")
    threading.Thread(target=user.communicate, daemon=True).start()
    end = time.monotonic() + 15
    while time.monotonic() < end:
        try:
            if os.listdir(a.mount) == []:
                wrong.append(time.monotonic())
        except OSError:
            pass
        time.sleep(0.002)
    need(CONTROL or "rebuilt" in a.log(5000), "the damage is found")
    span = wrong[-1] - wrong[0] if wrong else 0
    verdict(wrong, f"the mount was listed as empty {len(wrong)} times, over {span:.2f} s; A runs on: {a.process.poll() is None}")
