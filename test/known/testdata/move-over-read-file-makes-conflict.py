"""A shell on A has read `report`, and written `other`, which has nothing to do with it. B edits `report`. The shell reads the new version,
and then moves `other` over it. It has seen all that it replaces, so there must be one file. With CONTROL=1 it writes `other` after that read."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("echo first > report", a.mount)
    sync(a, b)
    shell = subprocess.Popen(["bash"], cwd=a.mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def ask(line):
        print(line, file=shell.stdin, flush=True)
        return shell.stdout.readline().strip()

    need(ask("echo unrelated > other; cat report") == "first", "A reads the file")
    sh("echo second > report", b.mount)
    sync(b, a)
    need(ask("cat report") == "second", "A reads B's version")
    ask("echo unrelated too > other; " * CONTROL + "mv other report; echo done")
    shell.communicate()
    sync(a, b)
    verdict(len(b.folder()) != 1, f"B has {b.folder()}")
