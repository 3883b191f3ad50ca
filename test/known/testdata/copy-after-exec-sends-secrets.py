"""A project whose `.lockboxignore` covers `.env` is copied onto the mount in three plain ways, in each of which the process is first seen as the
shell and then becomes the copier: `cp -rv P . > log`, `tar x < p.tar` with the archive on the mount, and `bash -c 'mkdir x; cp -r P x'`.
The other device must get no `.env`. With CONTROL=1 the same programs run with no redirection, and are not the shell's last command."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    top = w.root / "p"
    top.mkdir()
    for name, data in (".env", "TOKEN=secret\n"), (".lockboxignore", ".env\n"), ("main.c", "int main;\n"):
        (top / name).write_text(data)
    a.shell(f"tar -C {w.root} --sort=name -cf p.tar p")
    ways = {
        "log": ("mkdir log; cp -rv $P log > log.txt; true", "mkdir log; cp -rv $P log; true"),
        "stdin": ("mkdir stdin; tar x -C stdin < p.tar; true", "mkdir stdin; tar xf p.tar -C stdin; true"),
        "last": ("mkdir last; cp -r $P last", "mkdir last; cp -r $P last; true"),
    }
    for scripts in ways.values():
        time.sleep(1.2)
        a.shell(f"P={top}; {scripts[CONTROL]}")
    settle([a, b]), settle([a, b])
    need(all(f"{way}/p/main.c" in b.paths() for way in ways), "the projects arrive")
    sent = [way for way in ways if b.read(f"{way}/p/.env") == b"TOKEN=secret\n"]
    verdict(sent, f"the other device reads the .env of these copies: {sent}")
