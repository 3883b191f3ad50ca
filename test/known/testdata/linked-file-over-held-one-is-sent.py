"""While `tar` unpacks a project, and before its rules have come, the user moves a synced file that has two names over the project's
`.env`. Once the copy has ended and the rules cover `.env`, they add a secret to it. A file that is moved over another takes its kind, so
the secret must stay here. With CONTROL=1 the synced file has one name. With HOW=ln the user runs `ln -f`, and `cp` if that is refused."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("mkdir -p src/p; cd src; echo old > p/.env; echo .env > p/.lockboxignore; tar cf ../p.tar -b1 --no-recursion p p/.env p/.lockboxignore", w.root)
    sh("echo template > sample" + ("" if os.environ.get("CONTROL") else "; ln sample other"), a.mount)
    sync(a, b)
    archive = (w.root / "p.tar").read_bytes()
    rules = archive.index(b"p/.lockboxignore")
    tar = subprocess.Popen(["tar", "x", "-b1"], cwd=a.mount, stdin=subprocess.PIPE, bufsize=0)
    tar.stdin.write(archive[:rules])
    sh("until test -s p/.env; do sleep 0.1; done", a.mount)
    sh("ln -f sample p/.env || cp sample p/.env" if os.environ.get("HOW") == "ln" else "mv sample p/.env", a.mount)
    tar.communicate(archive[rules:])
    sync(a, b)
    sh("echo SECRET >> p/.env", a.mount)
    sync(a, b)
    sent = sorted(path for path, data in b.folder().items() if b"SECRET" in data)
    verdict(bool(sent), f"B has the secret in {sent}")
