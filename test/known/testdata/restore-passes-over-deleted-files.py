"""A program saves a file and deletes a photo beside it, and the directory then changes again.
`restore DIR` names the photo and fails, where it should bring it back.
With CONTROL=1 the program saves nothing."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("mkdir photos; echo 1 > photos/1.jpg; echo 2 > photos/2.jpg", a.mount)
    sync(a, b)
    program = Program()
    program(f"os.chdir({str(a.mount / 'photos')!r})")
    if not CONTROL:
        program("with open('note', 'w') as f: f.write('note')")
    program("os.unlink('1.jpg')")
    program.end()
    sh("echo later > photos/later", a.mount)
    sync(a, b)
    done = a.attempt("restore", "photos")
    verdict("photos/1.jpg" not in a.folder(), f"exit {done.returncode}: {done.stdout + done.stderr}")
