"""The owner types the phrase on the laptop once to invite a device, which joins, and once to evict it. A minute later the laptop is still running, idle and unlocked.
No device keeps the phrase, since it is what separates the owner from a thief with an unlocked device. So it must not be in the daemon's memory."""

from circle_lib import *


def copies(pid, needle):
    n = 0
    with open(f"/proc/{pid}/maps") as maps, open(f"/proc/{pid}/mem", "rb", 0) as memory:
        for line in maps:
            lo, hi = (int(x, 16) for x in line.split()[0].split("-"))
            if line.split()[1].startswith("rw") and hi - lo < 1 << 30:
                try:
                    memory.seek(lo)
                    n += memory.read(hi - lo).count(needle)
                except OSError:
                    pass
    return n


with world() as w:
    desktop, laptop = w.circle("dl")
    typed_on = desktop if CONTROL else laptop
    w.join("n", typed_on).stop()
    typed_on.run("evict", "n", "--yes")
    time.sleep(int(os.environ.get("SECONDS_LATER", 60)))
    n = copies(laptop.process.pid, (w.root / "phrase").read_bytes())
    verdict(n, f"copies of the owner phrase in the laptop's daemon a minute after its last use: {n}")

# Needs luck.
