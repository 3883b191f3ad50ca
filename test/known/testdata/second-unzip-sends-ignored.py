"""A project is unzipped into a new directory, and at once again over itself. Its rules come last, and cover `a.key`.
The other device must not get that. With CONTROL=1 it is unzipped once."""

import zipfile
from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    with zipfile.ZipFile(w.root / "p.zip", "w") as archive:
        for name, text in {"a.key": "secret", **{f"d/f{i}": "text" for i in range(20)}, ".lockboxignore": "*.key\n"}.items():
            archive.writestr(name, text)
    for i in range(5):
        a.shell(f"unzip -qo {w.root}/p.zip -d p{i};" * (1 if CONTROL else 2))
        settle([a, b])
    settle([a, b])
    need("p4/d/f0" in b.paths(), "the project arrives")
    sent = [path for path in b.paths() if path.endswith(".key")]
    verdict(sent, f"the other device has {sent}")
