"""A's disk is full, and another program keeps trying to write to it, every 5 ms, as a download that retries does. C is evicted. A must rewrap, for which it
keeps a reserve, and must still be running after D is evicted too. With CONTROL=1 the disk is as full, but that program has stopped."""

# Needs luck.

import threading
from disks_lib import *
from gauges import reserve, tar

with world() as w:
    b, c, d = w.circle("bcd")
    a = add(w, "a", b, size="150m")
    for k in range(3):
        need(call(b, "PUT", f"tree/t{k}", b"".join(tar([f"x{i}" for i in range(8000)], 10)))[0] == 200, "B saves")
    settle([a, b, c, d])
    a.stop(), start(a), settle([a, b, c, d])
    fill(a)
    kept, done = reserve(a), threading.Event()

    def keep_writing():
        while not CONTROL and not done.wait(0.005):
            fill(a)

    def rewraps(device):
        device.stop()
        b.run("evict", device.name, "--yes")
        for _ in range(60):
            time.sleep(1)
            if a.process.poll() is not None:
                return f"A exits at {device.name}'s eviction: {log(a, 120).strip()!r}"
            if device.id not in (s := status(a))["members"] and not s["stale_envelopes"]:
                return ""
        return f"60 s after {device.name}'s eviction {s['stale_envelopes']} versions keep their wraps; the reserve fell from {kept} to {reserve(a)} bytes"

    writer = threading.Thread(target=keep_writing, daemon=True)
    writer.start()
    faults = [fault for fault in (rewraps(c), rewraps(d)) if fault]
    done.set(), writer.join()
    verdict(faults, "; ".join(faults) or "A rewraps twice")
