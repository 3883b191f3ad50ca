"""One of three hubs is built to give wrong parts. Another loses its disk, and makes its piece of a laptop's share from the other two. The admin runs `restore-shares`,
and the liar stops. The two honest hubs must unlock the laptop. With CONTROL=1 that hub's parts are right."""

from hubs_lib import *

SOURCE = Path("internal/fleet/hub/shares_mend.go").resolve()
ANSWER = "\treturn &wire.Part{Ticket: e.Ticket, Pair: sha256.Sum256(secret), Value: e.Piece.Part("
LIE = '\tprintln("gave a part")\n' + ("" if CONTROL else "\tself = asker.hub.Key\n\tself[0] ^= 1\n")


def build_liar(out):
    need(ANSWER in SOURCE.read_text(), "the hub answers as this script expects")
    (out / "liar.go").write_text(SOURCE.read_text().replace(ANSWER, LIE + ANSWER))
    (out / "overlay").write_text(json.dumps({"Replace": {str(SOURCE): str(out / "liar.go")}}))
    sh("go", "build", "-overlay", out / "overlay", "-o", f"{out}/", "./cmd/lockbox")
    return out


with org() as w:
    changed = build_liar(w.root)
    admin = w.found(3, policy=True)
    emptied, liar, _ = w.hubs
    liar.stop()
    liar.bin = changed
    liar.start()
    w.ready()
    (laptop,) = w.person("ann", "laptop")
    laptop.stop()
    until(lambda: laptop.opens()[0], "the laptop unlocks")
    given = liar.text().count("gave a part")
    emptied.empty()
    emptied.start()
    until(lambda: liar.text().count("gave a part") > given, "the emptied hub asks for parts")
    time.sleep(5)
    w.ready()
    show("restore-shares", admin.attempt("admin", "restore-shares"))
    liar.stop()
    opened, result = laptop.opens()
    verdict(not opened, f"with two honest hubs up, export gives {said(result)}")
