"""Two connected devices commit to one branch at the same time, for up to 40 s. Each commit should have the message that it was given, which is also its author's name.
With CONTROL=1 they take turns."""
# Needs luck.

from concurrent.futures import ThreadPoolExecutor

from mount_lib import *

GIT = "export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_NAME=u GIT_{AUTHOR,COMMITTER}_EMAIL=u@example.com; c() { echo $1 > $1; git add $1; git commit -qm $1; }; "
LOOP = "for i in $(seq 25); do echo $i > N$i; git add N$i && GIT_AUTHOR_NAME=N$i git commit -qm N$i; sleep 0.0$((RANDOM % 9)); done"

with world() as w, ThreadPoolExecutor(1 if CONTROL else 2) as pool:
    a, b = w.circle("ab", mount=True)
    end, wrong = time.time() + 40, []
    while time.time() < end and not wrong:
        r = f"r{time.time_ns()}"
        sh(GIT + f"git init -qb main --template= {r}; cd {r}; c u", a.mount)
        sync(a, b)
        list(pool.map(lambda d: sh(GIT + LOOP.replace("N$i", d.name + "$i"), d.mount / r, check=False), (a, b)))
        settle([a, b]), settle([a, b])
        wrong = [line for line in sh("git log --all --format='%an %s'", a.mount / r).splitlines() if len(set(line.split())) > 1]
    verdict(wrong, f"these authors and messages differ: {wrong}")
