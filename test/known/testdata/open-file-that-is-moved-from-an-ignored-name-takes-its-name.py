"""A new file is moved from an ignored name while its program is still writing it.
Promised: only a writer's own close or fsync gives a new file its name on other devices.
What happens: the move saves what the file has so far, and `sync` sends that under its name.
With CONTROL=1 no rule covers its first name."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh(f"echo '*.{'tmp' if CONTROL else 'part'}' > .lockboxignore", a.mount)
    writer = Program()
    try:
        writer(f"fd = os.open('{a.mount}/video.part', os.O_WRONLY | os.O_CREAT); os.write(fd, b'part')")
        sh("mv video.part video", a.mount)
        sync(a, b)
        named = "video" in b.folder()
    finally:
        writer.end()
    verdict(named, "the part has the file's name" if named else "the part is beside its name")
