"""A save replaces another device's version only if its process has read all of that. A program maps B's file of 9 KB, looks at one byte,
and renames a new file over it. B's file must stay as a conflict copy. With CONTROL=1 the program reads the byte with a call."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("seq 2000 > f; echo B >> f", b.mount)
    sync(b, a)
    program = Program()
    program(f"os.chdir({str(a.mount)!r}); f = open('f', 'rb', 0)")
    program("f.read(1)" if CONTROL else "mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ)[0]")
    program("with open('new', 'w') as new: new.write('A')")
    program("os.rename('new', 'f')")
    program.end()
    sync(a, b)
    verdict(not any(b"B" in data for data in tree(b.mount).values()), f"B has {os.listdir(b.mount)}")
