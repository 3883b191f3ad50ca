"""The folder ignores `*.log`. A project is unpacked whose own rules say `!lab.log`, and come after that file. The rules judge a copy when it ends, so B must get the file.
With CONTROL=1 the rules come first in the archive."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    a.shell("echo '*.log' > .lockboxignore")
    order = "p/.lockboxignore p/lab.log" if CONTROL else "p/lab.log p/.lockboxignore"
    shell(f"mkdir p; echo '!lab.log' > p/.lockboxignore; echo x > p/lab.log; tar cf p.tar {order}", w.root)
    time.sleep(1.2)
    a.shell(f"tar xf {w.root}/p.tar; true")
    settle([a, b])
    verdict("p/lab.log" not in b.paths(), f"B has {b.paths()}")
