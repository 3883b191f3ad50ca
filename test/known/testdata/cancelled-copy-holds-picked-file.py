"""A program that keeps running copies a file that its source's rules cover, without those rules. It begins a second file, and deletes that before closing it.
The first must be sent once the program has done nothing for ten seconds. With CONTROL=1 it closes the second before deleting it."""

import os
import time

from mount_lib import CONTROL, Program, sh, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("mkdir src; cd src; echo '*.pdf' > .lockboxignore; echo report > report.pdf; echo text > notes", w.root)
    p = Program()
    p(f"import shutil; src, to = '{w.root}/src', '{a.mount}/d'; os.mkdir(to); shutil.copy(src + '/report.pdf', to)")
    p("source = open(src + '/notes'); f = open(to + '/notes', 'w'); f.write('te'); f.flush()")
    CONTROL and p("f.close()")
    p("os.remove(to + '/notes'); f.close(); source.close()")
    end = time.time() + 45
    while time.time() < end and not os.path.exists(b.mount / "d/report.pdf"):
        time.sleep(1)
    sent = os.path.exists(b.mount / "d/report.pdf")
    p.end()
    verdict(not sent, f"B {'has' if sent else 'still lacks'} report.pdf")
