"""A device sleeps while another deposits an edit. A read that comes as it wakes gets the old version.
With CONTROL=1 `lockbox sync` runs first."""

# Needs luck.

import signal
from depot_lib import *

with world() as w:
    laptop, desktop = w.personal("laptop", "desktop")
    laptop.put("note", b"old")
    desktop.process.send_signal(signal.SIGSTOP)
    time.sleep(15)
    laptop.put("note", b"new", "deposited")
    laptop.stop()
    desktop.process.send_signal(signal.SIGCONT)
    if CONTROL:
        desktop.run("sync", "--wait", "deposited")
    got = desktop.api("GET", "files/note")
    verdict(got == (200, b"old"), f"the read gave {got}")
