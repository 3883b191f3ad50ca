"""A new file is moved into a unit while its program is still writing it.
Promised: only a writer's own close or fsync gives a new file its name on other devices.
What happens: the move saves what the file has so far, and `sync` sends that under its name.
With CONTROL=1 it is moved into a plain directory."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("mkdir d; touch d/" + ("plain" if CONTROL else ".lockboxunit"), a.mount)
    writer = Program()
    try:
        writer(f"fd = os.open('{a.mount}/video', os.O_WRONLY | os.O_CREAT); os.write(fd, b'part')")
        sh("mv video d/", a.mount)
        sync(a, b)
        named = "d/video" in b.folder()
    finally:
        writer.end()
    verdict(named, "the part has the file's name" if named else "the part is beside its name")
