"""A device on btrfs has one ignored file, whose segment is a single block. One bit of that block rots. The synced files are sound.
A read error is damage: `up` must start and serve them, and `export` must write them. With CONTROL=1 nothing rots."""

from disks_lib import *

with world() as w:
    (b,) = w.circle("b")
    a = add(w, "a", b, disk=btrfs)
    data = os.urandom(MB)
    a.put("thesis", data)
    a.put(".lockboxignore", b"*.env\n")
    a.run("put", "-", "x.env", data=b"a line")
    settle([a, b])
    a.stop()
    small = [p for p in sorted(a.home.rglob("*.seg")) if 32 < p.stat().st_size <= 4096]
    print("segments:", {str(p.relative_to(a.home)): p.stat().st_size for p in a.home.rglob("*.seg")})
    need(small, "a segment is one block long")
    if not CONTROL:
        rot(a, small[-1], max(0, small[-1].stat().st_size - 40))
    exported = a.attempt("export", w.root / "out")
    saved = (w.root / "out/thesis").exists()
    print("export:", said(exported), "| wrote thesis:", saved)
    try:
        start(a, timeout=30)
        member(a, 30)
        time.sleep(3)
        print("verify:", said(a.attempt("verify")))
        read = a.attempt("cat", "thesis")
        up = "serves" if read.stdout == data else said(read)
    except (Short, OSError) as e:
        up = f"{e} {log(a, 300)}"
    verdict(up != "serves" or not saved, f"up: {up}; export wrote the sound file: {saved}")
