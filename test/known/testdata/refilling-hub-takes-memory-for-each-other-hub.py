"""A hub that fills its depot takes about 350 MB of memory for each other hub, which the manual's sizing does not have.

Promise: docs/reference/hubs.md, Sizing (22 kB a circle, and up to 1 GB for the depot's index), docs/hubs.md, How many
(2 GiB or 8 GiB a hub), and "An emptied hub is refilled by the others".

HUBS hubs in three sites keep one file of 8 MB for each of 32 x (HUBS - 1) people, for a rescue. No device is on. The hub that is alone
in its site loses its disk and starts again. Its peak memory is more than all that it has to copy: about
1,000 MB beside 2 other hubs, 1,500 beside 4 and 2,000 beside 6, where it otherwise needs 120. The guide's largest fleet has 24 hubs of 8 GiB.

Cause: each other hub starts 32 bulk visits to it (depot/passer.go, bulkVisits), and it takes them all (trunks.go `Host`). Each visit's line may
have 8 MiB unread (wire/line.go, lineWindow), `Collector.Receive` asks for that much at once, and `Trunk.read` buffers it as fast as the
network brings it. Nothing bounds the sum. That is 256 MiB for each other hub, before runs and the collector's 40%.

With HOW=add there is no fault: the hub is a new one, in a third site.
CAP=MB also limits the hub's data segment (prlimit), and counts how often it dies. With CONTROL=1 the hub restarts with its disk.
"""
# Needs luck.

from hubs_load_lib import *

HUBS, CAP = int(os.environ.get("HUBS", 5)), int(os.environ.get("CAP", 0))
PEOPLE = int(os.environ.get("PEOPLE", 32 * (HUBS - 1)))
ADD = os.environ.get("HOW") == "add" and not CONTROL
ALLOWED = 1000 + 100  # MB: the largest index, and the process itself

with world() as w:
    admin, hubs = w.organise(HUBS - ADD)
    for i, hub in enumerate(hubs):
        admin.run("admin", "hubs", "site", hub.addr, "bc"[i % 2] if i or ADD else "a")

    def fill(d):
        need(d.api("PUT", "files/slides.bin?wait=saved", os.urandom(8_000_000), timeout_s=60)[0] < 300, "a save")
        d.stop()
        d.up()
        until(lambda: (d.status().get("rescue") or {}).get("kept"), "the hubs keep the file", 120)
        threading.Timer(5, shutil.rmtree, (d.home, True)).start()

    populate(w, [f"u{i}" for i in range(PEOPLE)], fill)
    hub = hubs[0]
    need(within(60, lambda: sum(h.metric("depot_held_bytes") for h in hubs) > 3 * PEOPLE * 8e6), "every keeper has every file")
    say(f"{PEOPLE} circles; the hub holds {hub.metric('depot_held_bytes') / 1e6:.0f} MB, and has used at most {hub.gauge('status', 'VmHWM') / 1e3:.0f} MB of memory")
    if ADD:
        admin.run("admin", "hubs", "add", (hub := w.node("hub-new")).addr, "--site", "a")
        w.configure(hub)
    else:
        hub.stop(kill=True) if CONTROL else hub.empty()
    hub.wrapper, deaths = ("prlimit", f"--data={CAP * 10**6}") if CAP else (), 0
    hub.start(False)
    while not (within(120, lambda: not hub.alive() or page(hub.port, "healthz")[0] == 200) and hub.alive()):
        need(not hub.alive(), "the hub neither dies nor refills")
        deaths += 1
        say("it has died:", re.findall(r"fatal error.*", hub.output())[-1:], subprocess.getoutput(f"du -sm {hub.home}").split()[0], "MB on its disk")
        if deaths == 20:
            break
        hub.start(False)
    if deaths:
        verdict(True, f"with {CAP} MB of memory the hub died {deaths} times while it refilled")
    peak = hub.gauge("status", "VmHWM") / 1e3
    verdict(peak > ALLOWED, f"beside {HUBS - 1} other hubs, with {PEOPLE} circles and no device, the hub took {peak:.0f} MB of memory to start; the manual allows {ALLOWED}")
