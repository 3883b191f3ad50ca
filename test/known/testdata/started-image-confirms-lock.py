"""Under the hub policy, the laptop is unlocked and running, away from any network. An image of its whole disk is started on another machine, and stopped.
The laptop is then stolen as it is, and evicted. It never locked, so `admin locks --since` must not answer `no`. With CONTROL=1 the image is not started."""

from known_lib import *


def attach(node, image):
    sh("mount", "-o", "loop", image, node.disk)


with world() as w:
    admin = w.found(3, policy=True)
    image = w.root / "disk.img"
    sh("truncate", "-s", "200M", image), sh("mkfs.ext4", "-q", "-I", "256", image)
    desktop, laptop = w.person("ann", ["desktop", "laptop"], before=lambda d: d.name == "laptop" and attach(d, image))
    desktop.put("f", b"secret", "all")
    until(lambda: [d["sealed_by_eviction"] for d in w.devices("ann")] == ["yes", "yes"], "both take up the policy")
    clone = w.node("clone")
    w.split([laptop], [desktop, clone, *w.hubs])
    sh("fsfreeze", "-f", laptop.disk)
    try:
        sh("cp", image, w.root / "clone.img")
    finally:
        sh("fsfreeze", "-u", laptop.disk)
    attach(clone, w.root / "clone.img")
    if not CONTROL:
        clone.up().member()
        until(lambda: clone.status()["hub_connected"], "the image reaches a hub")
        time.sleep(3)
        clone.stop()
    time.sleep(2)
    since = time.strftime("%Y-%m-%d %H:%M:%S")
    time.sleep(2)
    admin.run("admin", "evict", "ann", "laptop", "--yes")
    (lock,) = admin.json("admin", "locks", "ann", "laptop", "--since", since)
    need(laptop.read("f") == b"secret", "the laptop is still unlocked")
    verdict(lock["unlocked_since"] == "no", f"the laptop is unlocked, and `admin locks` says {lock['unlocked_since']!r}: {lock['summary']}")
