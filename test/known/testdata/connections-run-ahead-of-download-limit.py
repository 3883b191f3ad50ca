"""A device runs with --download-limit 20KB, and reaches five members over TCP. Each of them saves three files of 300 kB. Over 10 s the device may take in 0.2 MB,
plus headers and half a second's lead: 0.6 MB are accepted here. With CONTROL=1 the files have 3 kB."""

from links_lib import *

with network(6, udp=0) as (w, path):
    a, *others = devices = w.circle("abcdef")
    restart(a, "--download-limit", "20KB")
    settle(devices)

    def arrived():
        return int(open(f"/proc/{a.process.pid}/net/dev").read().split(f"wan{host(a)}:")[1].split()[0])

    before, began = arrived(), now()
    for d in others * 3:
        call(d, "PUT", f"files/{os.urandom(4).hex()}?wait=saved", os.urandom(3000 if CONTROL else 300_000))
    time.sleep(10)
    took, allowed = arrived() - before, 20_000 * (now() - began) + 400_000
    verdict(took > allowed, f"{took / 1e6:.2f} MB came in, where {allowed / 1e6:.2f} MB are accepted")
