"""The rules are git's usual way to leave out programs with no extension (`*`, `!*.*`, `!*/`), and in `r` they are `.env` and `!.env.new`. Four files are saved that
no pattern covers, and for which there is no ignored file to be a copy of. They must sync, at the latest after `unignore`. With CONTROL=1 their names end in .txt."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    names = [n + ".txt" * CONTROL for n in ("game.save", "intro.swf", "bracket.part", "r/.env.new")]
    a.shell(r"printf '*\n!*.*\n!*/\n' > .lockboxignore; mkdir r; printf '.env\n!.env.new\n' > r/.lockboxignore")
    for name in names:
        (a.mount / name).write_text("wanted")
    r = a.attempt("unignore", "/")
    settle([a, b])
    missing = [n for n in names if n not in b.paths()]
    verdict(missing, f"B lacks {missing}; unignore gave {said(r)}")
