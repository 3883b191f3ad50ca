"""`one.log` and `two.log` are one file, and the rules cover both. The file is edited at the source, and `rsync -aH` runs again. Both names must have the new
bytes. With CONTROL=1 the rules cover neither."""

from mount_lib import CONTROL, sh, sync, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh(f"mkdir p; cd p; echo old > one.log; ln one.log two.log; echo '*.{'tmp' if CONTROL else 'log'}' > .lockboxignore", w.root)
    sh(f"rsync -aH {w.root}/p .", a.mount)
    sync(a, b)
    sh("echo newer > p/one.log", w.root)
    said = sh(f"rsync -aH {w.root}/p .", a.mount, check=False)
    sync(a, b)
    here = [(a.mount / "p" / name).read_bytes() for name in ("one.log", "two.log")]
    verdict(here != [b"newer\n"] * 2, f"the names have {here}, and rsync said {said[:160]!r}")
