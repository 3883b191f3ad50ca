"""A shell on A copies `f` aside and edits the copy. B edits `f`, and syncs. The shell looks at `f` with `grep -c`, and then copies its copy over `f`.
That lacks B's edit, which must survive as a conflict copy. With CONTROL=1 the shell uses `mv`."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    a.put("f", b"base\n")
    settle([a, b])
    p = sp.Popen(["bash"], cwd=a.mount, stdin=sp.PIPE, stdout=sp.PIPE, text=True)

    def do(line):
        print(line + "; echo $?", file=p.stdin, flush=True)
        need(p.stdout.readline() == "0\n", line)

    do("cat f > x; echo 'from A' >> x")
    b.shell("echo 'from B' >> f")
    settle([b, a])
    do("grep -c base f > /dev/null")
    do("mv x f" if CONTROL else "cp x f")
    p.communicate()
    settle([a, b])
    files = b.contents()
    verdict(not any(b"from B" in v for v in files.values()), f"the folder has {files}")
