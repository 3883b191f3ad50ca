"""A member's disk hangs before the others start. Their `sync` fails, and does not pass it over."""
# Needs luck.

from depot_lib import *
from disks_lib import add, sh
def ext4(device):
    image = device.world.root / "image"
    sh("truncate", "-s", "400M", image); sh("mkfs.ext4", "-q", image); sh("mount", "-o", "loop", image, device.disk)
with world() as w:
    laptop, desk = w.circle(["laptop", "desk"])
    server = add(w, "server", laptop, disk=ext4)
    laptop.put("first", b"1"); settle([laptop, desk, server])
    need(os.path.ismount(server.disk), "the disk is this script's own")
    if not CONTROL:
        laptop.stop(); desk.stop(); server.put("news",os.urandom(3000000),"saved")
    sh("fsfreeze", "-f", server.disk)
    try:
        if not CONTROL: laptop.up(); desk.up()
        for i in range(4): laptop.put(f"file{i}", os.urandom(1000 * 30 ** i))
        time.sleep(10)
        sync = laptop.attempt("sync", limit=90)
    finally:
        sh("fsfreeze", "-u", server.disk); server.stop(kill=True); sh("umount", "-l", server.disk)
    verdict(sync.returncode != 0, said(sync))
