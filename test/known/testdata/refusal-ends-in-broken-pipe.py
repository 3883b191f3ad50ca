"""A device that has lost its store is catching up, in a folder that has had ignore rules. A client sends it `PUT`s with `Connection: close`, as Python's urllib does.
Errors are JSON with the listed codes, so each must get its refusal, and none a broken pipe.
With CONTROL=1 the client keeps the connection open."""

from collections import Counter
from known_lib import *

with world() as w:
    a, b = w.circle("ab")
    a.put(".lockboxignore", b"*.log\n", "all")
    a.stop(), b.stop()
    shutil.rmtree(a.home / "store")
    a.up()
    need(a.read("f")[0] == 503, "A says that it is catching up")
    answers, end = Counter(), time.time() + 30
    for size in [4010, 100_000] * 1000:
        if time.time() < end:
            status, body, _ = http(a.home, "PUT", "files/f", bytes(size), {} if CONTROL else {"Connection": "close"})
            answers[size, status or body.decode()] += 1
    verdict(any(isinstance(s, str) for _, s in answers), f"by size and answer: {dict(answers)}")

# Needs luck.
