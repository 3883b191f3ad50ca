"""Under the hub policy, Ann backs up her laptop's home while it runs 0.2.0, and then upgrades. With the laptop unlocked and away from any network,
she copies the backup to another machine with `cp -r`, starts it, and stops it. The laptop is then stolen as it is. It never locked, so `admin locks --since`
must not answer `no`. With CONTROL=1 the backup is made after the upgrade."""

from hubs_lib import *

with org() as w:
    admin = w.found(3, policy=True)
    (desk,) = w.person("ann", "desk")
    laptop = w.node("laptop", Path(os.environ["LOCKBOX_020_BIN"]))
    laptop.user, laptop.id = "ann", laptop.json("join", desk.json("invite")["code"], "--name", "laptop")["device"]
    laptop.start()
    until(lambda: w.listed(laptop).get("sealed_by_eviction") == "yes", "the laptop is sealed")
    laptop.stop()
    backup, laptop.bin = laptop.backup(), NEW
    laptop.start()
    until(lambda: w.listed(laptop).get("online"), "the laptop connects")
    laptop.put("mine.txt", b"top secret", "all")
    other = w.node("other")
    sh("cp", "-r", laptop.backup() if CONTROL else backup, other.home)
    w.split([laptop], [desk, *w.hubs])
    time.sleep(3)
    other.start()
    time.sleep(3)
    other.stop()
    time.sleep(2)
    since = time.strftime("%Y-%m-%d %H:%M:%S")
    time.sleep(2)
    admin.run("admin", "evict", "ann", laptop.id, "--yes")
    (lock,) = admin.json("admin", "locks", "ann", laptop.id, "--since", since)
    need(laptop.api("GET", "files/mine.txt")[1] == b"top secret", "the laptop is still unlocked")
    verdict(lock["unlocked_since"] == "no", f"the laptop is unlocked, and `admin locks` says {lock['unlocked_since']!r}: {lock['answer']}")
