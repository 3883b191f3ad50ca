"""Two local copies of one file are made with `cat`, or with `cp` from one that was got, or are got to one place and moved. Both are edited, and put back.
Promised: edits made apart both survive.
What happens: the second `put` replaces the first one's edit, with no conflict copy. That edit is then only in history.
With CONTROL=1 each copy is got to a place of its own."""

from cli_lib import *


def by_cat(a, path, copies):
    for copy in copies:
        Path(copy).write_bytes(a.attempt("cat", path).stdout)


def by_cp(a, path, copies):
    a.run("get", path, "original")
    for copy in copies:
        shutil.copy("original", copy)


def by_moving(a, path, copies):
    for copy in copies:
        a.run("get", path, "download")
        shutil.move("download", copy)


def by_get(a, path, copies):
    for copy in copies:
        a.run("get", path, copy)


with world() as w:
    a, b = w.circle("ab")
    lost = []
    for way in [by_get] if CONTROL else [by_cat, by_cp, by_moving]:
        path = way.__name__
        copies = [f"{path}-one", f"{path}-two"]
        a.put(path, b"old\n")
        way(a, path, copies)
        for copy in copies:
            do(f"grep -qx old {copy}; echo {copy} >> {copy}")
            a.run("put", copy, path)
        lost += [copy for copy in copies if not any(copy.encode() in data for data in a.folder().values())]
    verdict(lost, f"the folder lacks the edits of {lost}")
