"""The device runs with process ids of its own, and its mount is shared with the host. A shell there reads `f`. Another device's edit arrives,
another program reads it, and the shell moves its own edit over `f`. Both edits must survive. With CONTROL=1 the device shares the host's process ids."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab")
    a.stop()
    box = [] if CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    command = [*box, w.bin / "lockbox", "up", "--no-lan", "--listen", a.addr, "--mount", a.mount]
    a.process = subprocess.Popen(command, env=a.env, stderr=subprocess.DEVNULL)
    until(lambda: a.attempt("status").returncode == 0 and os.path.ismount(a.mount), "a starts")
    settle([a, b])
    a.put("f", b"base\n")
    shell = subprocess.Popen(["bash", "-c", "text=$(cat f); echo; read; echo $text mine > x; mv x f; true"], cwd=a.mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    shell.stdout.readline()
    b.put("f", b"theirs")
    sync(b, a)
    sh("grep -c theirs f", a.mount)
    shell.communicate(b"\n")
    sync(a, b)
    files = b.folder()
    need(b"base mine\n" in files.values() and "x" not in files, "the copy is moved")
    verdict(b"theirs" not in files.values(), f"the folder has {files}")
