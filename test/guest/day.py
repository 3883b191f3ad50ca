"""WORK=DIR day.py LOCKBOX.deb [PART...]: a day in the guest. Prints each check, and exits 1 if any fails.

Ann has the laptop, in an organisation whose hub and whose other device, the desktop, are outside the guest.
Bob runs a home server in the guest, beside a hub from the package.
"""
import os, re, sys, time
deb, chosen = os.path.abspath(sys.argv[1]), sys.argv[2:]
from guest import *

MOUNTED = "until mountpoint -q ~/Lockbox; do sleep .5; done"
DEPOT_READY = "until lockbox status | grep -q 'Depot *ready'; do sleep 1; done"
LINK = "sudo tc qdisc replace dev ens2 root netem "
# A program that saves when it is warned of a sleep, as a password manager does.
SAVER = """exec 3< <(exec dbus-monitor --system type=signal,member=PrepareForSleep 2>/dev/null)
read line <&3; : >listening
until read line <&3 && [ "$line" = "boolean true" ]; do :; done
sleep .5; echo $1 >~/Lockbox/vault; kill $!"""
failed = False


def check(what, holds, got=""):
    global failed
    failed |= not holds
    print(time.strftime("%T"), "ok  " if holds else "FAIL", what, "" if holds else f"| {got[-600:]}", flush=True)


def says(what, said, wanted):
    check(what, re.search(wanted, said) is not None, said)


def put(tty, outside, inside):
    tty.run(f"echo {sh('base64 -w0 ' + outside)} | base64 -d >{inside}")


def log_in_again():
    ann.send("exit")
    root.run("while systemctl is-active -q user@1000; do sleep 1; done")
    ann.login("ann")


def switch_on():
    global ann, root
    boot()
    ann, root = Tty(1), Tty(0)
    ann.login("ann")
    root.login("root")


def nap(command, meanwhile=lambda: None):
    """Types a command and suspends at once. Returns what meanwhile() does during the sleep."""
    ann.run("until nmcli -t -f STATE general | grep -q ^connected; do sleep 1; done")
    ann.send(command + "; sudo systemctl suspend")
    until(asleep)
    result = meanwhile()
    wake()
    time.sleep(6)  # The serial port drops what is typed sooner.
    ann.expect(r"<\d+>% ")
    return result


def on_desktop(*args, **options):
    """Switches the other device on for one command."""
    daemon("desktop", "up", "--no-notify")
    until(lambda: re.search("Depot +ready", lockbox("desktop", "status")))
    said = lockbox("desktop", *args, **options)
    stop("desktop")
    return said


def start_saver(word):
    ann.run(f"cat >saver <<'END'\n{SAVER}\nEND")
    ann.run(f"rm -f listening; setsid -f systemd-inhibit --what=sleep --mode=delay bash saver {word}; until [ -e listening ]; do sleep .2; done")


def sleeps_after_copying(name, size, how):
    ann.run(f"{DEPOT_READY}; {LINK} delay 30ms rate 10mbit; head -c {size} /dev/urandom >big")
    said = nap(f"cp big ~/Lockbox/{name}", lambda: on_desktop("get", name, f"run/{name}"))
    arrived = os.path.exists(f"run/{name}") and sh(f"sha256sum <run/{name}").strip() == ann.run("sha256sum <big")
    check(f"{size}B are deposited at 10 Mbit/s before a sleep{how}", arrived, said)
    ann.run("sudo tc qdisc del dev ens2 root")


def first_steps():
    lockbox("admin", "admin", "init", "--name", "Example", "--hub", HOST + ":7400")
    lockbox("admin", "admin", "hub-config", HOST + ":7400", "--out", "run/hub.config")
    daemon("hub", "hub", "--config", "run/hub.config")
    switch_on()
    ann.run("sudo mount -r /dev/vdb /mnt && sudo dpkg -i /mnt/*.deb", timeout=300)
    says("NetworkManager runs", ann.run("nmcli -t -f DEVICE,STATE device"), "ens2:connected")
    log_in_again()  # GNOME's keyring does not work in the login that makes it.
    lockbox("admin", "admin", "enrol", "ann@example.com", "--out", "run/ann.enrol")
    put(ann, "run/ann.enrol", "ann.enrol")
    phrase = re.search(r"\n    (\w{5} .*)", ann.run("lockbox init --name laptop --enrol ann.enrol"))[1]
    said = ann.run("lockbox service install --mount /opt/Lockbox")
    check("service install fails, and says why, if the device cannot start", ann.status != "0" and "/opt/Lockbox" in said, said)
    said = ann.run("lockbox service install --mount ~/Lockbox && mountpoint ~/Lockbox && lockbox status")
    check("the device runs when service install returns", ann.status == "0", said)
    code = re.search(r"lockbox1\w+", ann.run("echo one >~/Lockbox/note; lockbox invite", ("phrase: ", phrase)))[0]
    lockbox("desktop", "join", "--name", "desktop", code)
    on_desktop("sync")


def restarts():
    log_in_again()
    says("the folder is back after a logout", ann.run(MOUNTED + "; cat ~/Lockbox/note"), "^one$")
    ann.send("cd ~/Lockbox; exec 7>open; echo held >&7; sudo systemctl reboot")
    ann.login("ann")
    says("an open file outlasts a reboot", ann.run(MOUNTED + "; cat ~/Lockbox/open"), "^held$")
    ann.run("echo safe >~/Lockbox/cut; until lockbox status | grep -q ^Safe; do :; done")
    power_cut()
    stop("hub")
    switch_on()
    says("a safe file outlasts a power cut", ann.run(MOUNTED + "; cat ~/Lockbox/cut"), "^safe$")
    daemon("hub", "hub", "--config", "run/hub.config")


def sleeps():
    start_saver("saved")
    says("what a program saves at logind's warning is deposited", nap(DEPOT_READY, lambda: on_desktop("cat", "vault")), "^saved$")
    for i in range(3):
        sleeps_after_copying(f"big-{i}", "3M", "")
    nap("cat ~/Lockbox/note", lambda: on_desktop("put", "-", "note", "--wait", "deposited", input="two"))
    says("an edit made during a sleep is there after it", ann.run(DEPOT_READY + "; lockbox sync --wait deposited >/dev/null 2>&1; cat ~/Lockbox/note"), "^two$")
    said = ann.run("lockbox events --no-follow")
    check("those sleeps give no notice", "slept" not in said, said)
    nap(f"{LINK} loss 100%; echo late >~/Lockbox/late")
    says("a save that could not leave is told of on waking", ann.run("sudo tc qdisc del dev ens2 root; lockbox events --no-follow"), "slept before all work was sent")


def locks():
    def hubs_answer():
        time.sleep(3)  # The question is about a whole second that is past, and after the sleep began.
        return lockbox("admin", "admin", "locks", "ann@example.com", "laptop", "--since", time.strftime("%F %T", time.localtime(time.time() - 1)))

    def unlock():
        ann.run(f"until lockbox unlock; do sleep 1; done; {MOUNTED}; {DEPOT_READY}")

    def locked_in_time(how):
        order = re.findall(r"Locked, because|PM: suspend entry", root.run("journalctl -b -o cat | grep -E 'Locked, because|PM: suspend entry' | tail -2"))
        check(f"the keys are erased before the sleep, {how}", order == ["Locked, because", "PM: suspend entry"], str(order))

    lockbox("admin", "admin", "policy", "--unlock", "hub")
    until(lambda: re.search("com +laptop .*eviction seals it", lockbox("admin", "admin", "devices")))
    for _ in range(3):
        unlock()
        says("the hubs know of the lock during the sleep", nap("true", hubs_answer), r": no\.")
        says("it wakes locked, with nothing left over", ann.run("lockbox status"), r"^Locked.*`lockbox unlock`\.\n")
    locked_in_time("with a network")
    unlock()
    start_saver("saved-and-locked")
    says("what a program saves at the warning is deposited before the lock", nap("true", lambda: on_desktop("cat", "vault")), "^saved-and-locked$")
    locked_in_time("with a program that saves")
    unlock()
    sleeps_after_copying("big-locked", "1M", " that locks")
    locked_in_time("with a deposit under way")
    unlock()
    nap(f"{LINK} loss 100%; echo later >~/Lockbox/late")
    locked_in_time("with every packet lost")
    says("it says what did not get out", ann.run("sudo tc qdisc del dev ens2 root; lockbox status"), "had taken .* change.*No hub confirmed the lock")
    unlock()
    nap("pid=$(systemctl --user show -p MainPID --value lockbox); kill -STOP $pid; setsid -f sh -c 'sleep 12; kill -CONT $0' $pid")
    locked_in_time("though the device is stalled for longer than logind waits")
    unlock()
    nap("true", lambda: lockbox("admin", "admin", "evict", "ann@example.com", "laptop", "--yes"))
    says("an eviction during a sleep seals it", ann.run("until nmcli -t -f STATE general | grep -q ^connected; do sleep 1; done; lockbox unlock"), "removed from its circle")


def servers():
    """The steps of hubs.md and install.md, and then the package's removal."""
    lockbox("other-admin", "admin", "init", "--name", "Other", "--hub", GUEST + ":443")
    lockbox("other-admin", "admin", "hub-config", GUEST + ":443", "--out", "run/guest-hub.config")
    bob = Tty(2)
    bob.send("")
    bob.login("bob")
    put(bob, "run/guest-hub.config", "hub.config")
    said = bob.run("sudo install -m 600 hub.config /etc/lockbox/hub.config && sudo systemctl enable --now lockbox-hub")
    check("a hub is set up as the manual says", bob.status == "0", said)
    bob.run(f"until (: </dev/tcp/{GUEST}/443) 2>/dev/null; do sleep 1; done")

    bob.run("umask 077; head -c 32 /dev/urandom | base64 >~/lockbox.unlock; LOCKBOX_UNLOCK_FILE=~/lockbox.unlock lockbox init --name server")
    bob.run("sudo install -D -m 600 ~/lockbox.unlock /etc/lockbox/$USER.unlock && rm ~/lockbox.unlock")
    answers = "until lockbox status 2>/dev/null; do sleep 1; done"
    bob.run(f"sudo systemctl enable --now lockbox@$USER; {answers}; echo kept | lockbox put - note --wait saved")
    says("a home server stays locked through a restart", bob.run(f"lockbox lock >/dev/null; sudo systemctl restart lockbox@$USER; {answers}"), "^Locked")
    says("lockbox unlock opens it", bob.run("lockbox unlock </dev/null && lockbox cat note"), "kept$")

    running = "pgrep -a '^(lockbox|exe)$'"
    root.run("mount -r /dev/vdb /mnt; dpkg -i /mnt/*.deb", timeout=300)
    said = root.run("systemctl is-active lockbox-hub lockbox@bob; systemctl --user -M ann@ is-active lockbox")
    check("an upgrade leaves the services running", said.split() == ["active"] * 3, said)
    said = root.run("dpkg -r lockbox", timeout=300)
    check("removing the package stops them", root.run(running) == "" and "Lockbox" not in root.run("cat /proc/mounts"), said)
    check("and disables them", root.run("find /etc/systemd /home/*/.config/systemd -type l -name 'lockbox*' 2>/dev/null") == "", said)
    says("and keeps their secrets", root.run("ls /etc/lockbox"), "bob.unlock")


parts = {part.__name__: part for part in (restarts, sleeps, locks, servers)}
if unknown := set(chosen) - set(parts):
    sys.exit(f"no part is called {unknown.pop()}: there are {', '.join(parts)}")
fresh(deb)
try:
    first_steps()
    for name in chosen or parts:
        parts[name]()
    open("run/journal.log", "w").write(root.run("journalctl -o short-precise", timeout=300))
finally:
    finish()
sys.exit(failed)
