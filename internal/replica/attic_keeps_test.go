package replica

import (
	"crypto/hpke"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/store"
)

// tooLarge is more than goes along with a header.
const tooLarge = 3 << 20

var noHistory = folder.Retention{Age: folder.None, Bytes: folder.None}

// refound is `init --new-circle`.
func (n *node) refound() {
	n.restart(func() {
		n.cfg.Sign, n.cfg.Tenure = newKey(), [8]byte{n.cfg.Tenure[0] + 1}
		n.cfg.KEM = append([]hpke.PrivateKey{must.Get(hpke.MLKEM768X25519().GenerateKey())}, n.cfg.KEM...)
		log := must.Get(circle.New(n.cfg.Sign, "anew", n.cfg.KEM[0].PublicKey().Bytes(), n.w.owner, nil))
		n.cfg.Circle = log.ID()
		must.Get(0, Create(n.cfg.Disk, n.cfg.Tenure, log))
	})
	n.w.run(5 * time.Second)
}

// returnOrRefound plays a test for both ways into a new tenure. The sponsor has been off all along.
func returnOrRefound(t *testing.T, test func(t *testing.T, enter func(n, sponsor *node, lost ...*node))) {
	t.Run("join", func(t *testing.T) {
		test(t, func(n, sponsor *node, lost ...*node) {
			for _, other := range lost {
				sponsor.evict(other)
			}
			n.evictAndRejoin(sponsor)
			n.w.connect(n, sponsor)
			n.w.run(10 * lossDelay)
		})
	})
	t.Run("init", func(t *testing.T) { test(t, func(n, _ *node, _ ...*node) { n.refound() }) })
}

func (n *node) wantNoAttic() {
	n.w.t.Helper()
	if dirs := must.Get(store.IndexDirs(n.cfg.Disk)); len(dirs) > 1 || n.Status().Returning {
		n.w.t.Fatalf("%s still has %v", n.name, dirs)
	}
}

func TestHeldDeletionTakesNoEffectInANewTenure(t *testing.T) {
	returnOrRefound(t, func(t *testing.T, enter func(n, sponsor *node, lost ...*node)) {
		w, n := newWorld(t, "desktop", "laptop", "tablet")
		desktop, laptop, tablet := n[0], n[1], n[2]
		w.isolate(desktop)
		laptop.put("report", []byte("synced"))
		w.run(time.Second)
		w.between(laptop, tablet).urgentOnly, laptop.inOrder = true, true
		laptop.put("report.gz", random(tooLarge))
		laptop.remove("report")
		w.run(time.Second)
		w.isolate(laptop)
		if tablet.wantFile("report", []byte("synced")); len(tablet.archive.tree.Waiting) == 0 {
			t.Fatal("no deletion is held")
		}
		enter(tablet, desktop, laptop)
		tablet.wantFile("report", []byte("synced"))
		tablet.wantNoAttic()
	})
}

// hearOf connects a device for just long enough to get the header of a large save.
func (n *node) hearOf(save *Receipt, from *node) {
	n.w.connect(n, from)
	n.w.stepUntil(func() bool { return n.archive.live(save.Versions[0].Dot) })
	n.w.isolate(n)
	n.w.run(time.Second)
}

func TestLastWholeVersionComesIntoANewTenure(t *testing.T) {
	returnOrRefound(t, func(t *testing.T, enter func(n, sponsor *node, lost ...*node)) {
		w, n := newWorld(t, "desktop", "a", "b", "tablet")
		desktop, a, b, tablet := n[0], n[1], n[2], n[3]
		w.isolate(desktop)
		a.write("f0")
		w.run(time.Second)
		w.isolate(tablet)
		next := a.put("f", random(tooLarge))
		w.run(5 * time.Second)
		tablet.hearOf(next, a)
		enter(tablet, desktop, a, b)
		tablet.wantFile("f", []byte("f0"))
	})
}

// The save deletes the file and writes it anew, as git and tar do.
func TestTheForerunnerOfAnAbsentFileComesBackWithItsDevice(t *testing.T) {
	w, n := newWorld(t, "desktop", "a", "b", "tablet")
	desktop, a, b, tablet := n[0], n[1], n[2], n[3]
	w.isolate(desktop)
	old := a.write("f0").Versions[0]
	w.run(time.Second)
	w.isolate(tablet)
	a.remove("f")
	next := a.put("f", random(tooLarge))
	w.run(5 * time.Second)
	tablet.hearOf(next, a)
	w.run(2 * reconnectTime)
	tablet.wantStandIn("f", old)
	desktop.evict(a)
	desktop.evict(b)
	tablet.evictAndRejoin(desktop)
	w.connect(tablet, desktop)
	w.run(time.Minute)
	tablet.wantNoAttic()
	desktop.wantFile("f", []byte("f0"))
}

// cutOffAtCheckpoint connects a device until it has taken a checkpoint, and little else.
func (n *node) cutOffAtCheckpoint(from *node) {
	w := n.w
	w.connect(n, from)
	w.stepUntil(func() bool { return n.catchUp.Partial })
	w.isolate(n)
}

const manyFiles = 1500

func (n *node) putMany(text string) {
	for i := range manyFiles {
		n.put(fmt.Sprint("f", i), []byte(text))
	}
	n.w.run(time.Second)
}

func (n *node) wantMany() {
	n.w.t.Helper()
	for i := range manyFiles {
		if _, err := n.read(fmt.Sprint("f", i)); err != nil {
			n.w.t.Fatalf("f%d: %v", i, err)
		}
	}
}

func TestFilesOutlastACatchingUpThatIsCutShort(t *testing.T) {
	t.Parallel()
	for _, rewritten := range []bool{false, true} {
		w, n := newWorld(t, "a", "laptop")
		a, laptop := n[0], n[1]
		a.putMany("first")
		w.isolate(laptop)
		a.evict(laptop)
		if rewritten {
			a.putMany("second")
		}
		a.write("g0")
		a.remove("g")
		a.checkpointNow()
		laptop.joinAgain(a)
		laptop.cutOffAtCheckpoint(a)
		laptop.evict(a)
		w.run(10 * lossDelay)
		laptop.wantMany()
		laptop.wantNoAttic()
	}
}

func TestNewCircleKeepsWhatAHalfTakenCheckpointDooms(t *testing.T) {
	t.Parallel()
	w, n := newWorld(t, "a", "b", "laptop")
	a, laptop := n[0], n[2]
	a.putMany("first")
	w.isolate(laptop)
	a.putMany("second")
	a.write("g0")
	a.remove("g")
	a.checkpointNow()
	if !laptop.checkpoints.keep(a.archive.log.Checkpoints()[0], func() bool { return true }) || len(laptop.archive.doomed()) == 0 {
		t.Fatal("the checkpoint dooms nothing")
	}
	laptop.refound()
	laptop.wantMany()
}

func TestNewCircleDoesNotReviveALostSave(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a := n[0]
	a.write("f0")
	w.run(time.Second)
	w.isolate(a)
	lost := a.put("f", random(1000))
	w.run(time.Second)
	a.damage(lost)
	a.scrub()
	w.connectAll()
	w.run(10 * lossDelay)
	a.wantFile("f", []byte("f0"))
	a.refound()
	a.wantFile("f", []byte("f0"))
}

func TestFileThatWaitsInTheCircleComesBack(t *testing.T) {
	w, n := newWorld(t, "a", "laptop")
	a, laptop := n[0], n[1]
	w.connectAll()
	w.between(a, laptop).urgentOnly, laptop.inOrder = true, true
	laptop.put("scratch", random(tooLarge))
	result := laptop.put("result", []byte("work")).Versions[0]
	w.run(time.Second)
	w.isolate(laptop)
	laptop.remove("scratch")
	laptop.expireAll()
	laptop.collector.Demand()
	if w.run(5 * time.Second); !a.archive.tree.Waiting.Has(result.Dot) {
		t.Fatal("the result does not wait")
	}
	laptop.evictAndRejoin(a)
	w.wantEverywhere(n, "work")
}

func TestAtticStaysUntilTheSuccessorOfItsFileIsHere(t *testing.T) {
	for _, ending := range []string{"it comes", "its holder is lost", "a restart"} {
		t.Run(ending, func(t *testing.T) {
			w, n := newWorld(t, "a", "laptop")
			a, laptop := n[0], n[1]
			a.restart(func() { a.cfg.Retention = noHistory })
			w.connectAll()
			old, next := a.write("f0").Versions[0], random(tooLarge)
			w.run(time.Second)
			w.isolate(laptop)
			laptop.write("g0")
			a.evict(laptop)
			a.put("f", next)
			w.run(5 * time.Second)
			laptop.joinAgain(a)
			p := laptop.refillOverSlowLink(a)
			if laptop.wantFile("g", []byte("g0")); !laptop.Status().Returning {
				t.Fatal("the attic has gone, with the only readable version")
			}
			laptop.wantCurrent()
			laptop.remove("g")
			switch ending {
			case "it comes":
				p.urgentOnly = false
				w.wantEverywhere(n, string(next))
			case "a restart":
				laptop.restart(func() {})
			default:
				w.isolate(laptop)
			}
			laptop.collector.Demand()
			w.run(time.Minute)
			laptop.wantNoAttic()
			e := must.Get(laptop.archive.tree.Lookup("f"))
			if laptop.Earlier(&e); e.ID == old.ID == (ending == "it comes") || !laptop.stock.Walker(nil).Whole(e.Content) {
				t.Errorf("f is served at %.6s, and was %.6s", e.ID, old.ID)
			}
			if _, err := laptop.read("g"); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("a file that came back and was deleted gives %v", err)
			}
		})
	}
}

func TestAbsentTwinDoesNotKeepAFileFromComingBack(t *testing.T) {
	w, n := newWorld(t, "a", "m", "tablet")
	a, m, tablet, video := n[0], n[1], n[2], random(tooLarge)
	w.isolate(tablet)
	tablet.put("video", video)
	w.between(a, m).urgentOnly = true
	m.put("video", video)
	w.run(time.Second)
	w.isolate(m)
	tablet.evictAndRejoin(a)
	w.connect(a, tablet)
	w.run(10 * lossDelay)
	a.evict(m)
	w.wantEverywhere([]*node{a, tablet}, string(video))
}

func TestRenameThatComesBackOutlivesTheFilesOtherName(t *testing.T) {
	for _, deleted := range []string{"before", "after"} {
		w, n := newWorld(t, "a", "laptop")
		a, laptop := n[0], n[1]
		a.put("draft", []byte("thesis"))
		a.move("draft", "final")
		w.run(time.Second)
		w.isolate(laptop)
		laptop.move("final", "draft")
		if deleted == "before" {
			a.remove("final")
		}
		laptop.evictAndRejoin(a)
		if deleted == "after" {
			w.wantEverywhere(n, "thesis", "thesis")
			a.remove("final")
		}
		w.wantEverywhere(n, "thesis")
		a.wantFile("draft", []byte("thesis"))
	}
}

func TestIndexThatTodaysKeysCannotOpenIsKept(t *testing.T) {
	w, n := newWorld(t, "b", "a")
	b, a := n[0], n[1]
	w.isolate(a)
	a.write("f0")
	w.run(time.Second)
	a.evictAndRejoin(b)
	keys := a.cfg.KEM
	a.restart(func() { a.cfg.KEM = keys[:1] })
	w.connectAll()
	a.collector.Demand()
	w.run(time.Minute)
	if s := a.Status(); len(s.Foreign) != 1 || s.State != "member" {
		t.Errorf("the status is %+v", s)
	}
	a.restart(func() { a.cfg.KEM = keys })
	w.wantEverywhere(n, "f0")
	a.wantNoAttic()
}

func TestIndexThatAnotherKeyWroteIsNotBelieved(t *testing.T) {
	for _, returning := range []bool{false, true} {
		w, n := newWorld(t, "b", "a")
		b, a := n[0], n[1]
		// Only the public half of the key is used to write.
		_, forgers := newWorld(t, "forger")
		forger := forgers[0]
		forger.restart(func() { forger.cfg.KEM = a.cfg.KEM })
		forger.put("planted", nil)
		forger.restart(func() {})
		want := []string{"f0"}
		w.isolate(a)
		a.write(want...)
		if returning {
			a.cfg.Former = []circle.DeviceID{a.self}
			a.evictAndRejoin(b)
		}
		a.restart(func() {
			must.Get(0, os.CopyFS(a.home+"/"+store.IndexDir([8]byte{9}), os.DirFS(forger.home+"/"+store.IndexDir(forger.cfg.Tenure))))
		})
		w.wantEverywhere(n, want...)
		if foreign := a.Status().Foreign; !slices.Equal(foreign, []string{store.IndexDir([8]byte{9})}) {
			t.Errorf("the status names %v", foreign)
		}
	}
}

func TestFullDiskDeniesNoFileThatHasYetToComeBack(t *testing.T) {
	w, n := newWorld(t, "a")
	a, full := n[0], false
	a.write("f0")
	a.hook(func(call, _ string) error {
		if full && call == "create" {
			return syscall.ENOSPC
		}
		return nil
	})
	a.stalled = true
	a.refound()
	a.stalled, full = false, true
	w.run(retryTime)
	a.wantDoubt("f")
	full = false
	w.run(2 * retryTime)
	a.wantFile("f", []byte("f0"))
}

// salvage opens a killed device as export does.
func (n *node) salvage() {
	n.kill()
	n.cfg.Salvage, n.stalled = true, true
	n.open()
}

func TestSalvageFindsContentThatCameAfterTheIndexWasSaved(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b, next := n[0], n[1], random(4*tooLarge)
	a.write("f0")
	w.run(time.Second)
	w.isolate(b)
	receipt := a.put("f", next)
	w.run(time.Second)
	b.hearOf(receipt, a)
	must.Get(0, b.snapshots.save(true))
	w.connect(a, b)
	w.stepUntil(func() bool { _, ok := a.Reached(receipt, Synced); return ok })
	b.salvage()
	e := must.Get(b.archive.tree.Lookup("f"))
	if b.Earlier(&e); e.ID != receipt.Versions[0].ID || b.Stale("") != nil {
		t.Errorf("it serves %d bytes, and says %v", e.Size(), b.Stale(""))
	}
	b.wantFile("f", next)
}

func TestSalvageNamesTheFilesThatAreOld(t *testing.T) {
	for _, synced := range []bool{false, true} {
		w, n := newWorld(t, "a", "b", "server")
		a, b, server := n[0], n[1], n[2]
		a.write("f0", "g0")
		w.run(time.Second)
		if w.isolate(server); !synced {
			w.isolate(b)
		}
		next := a.put("f", random(tooLarge))
		w.run(5 * time.Second)
		if server.hearOf(next, a); server.archive.tree.Shown.Has(next.Versions[0].Dot) != synced {
			t.Fatal("the edit is not in the state that is to be tried")
		}
		server.salvage()
		if err := server.Stale(""); !errors.Is(err, ErrStale) || !strings.HasSuffix(err.Error(), "(f)") || server.Stale("f") == nil || server.Stale("g") != nil {
			t.Errorf("synced %v: the folder gives %v, f %v, and g %v", synced, err, server.Stale("f"), server.Stale("g"))
		}
	}
}

// unopenable refuses to open packs while it is told to.
type unopenable struct {
	disk.FS
	failing *bool
}

func (d unopenable) Open(name string) (disk.File, error) {
	if *d.failing && strings.HasSuffix(name, ".pack") {
		return nil, syscall.EMFILE
	}
	return d.FS.Open(name)
}

func TestAtticStaysIfItsContentCannotBeLookedAt(t *testing.T) {
	w, n := newWorld(t, "desktop", "a", "b", "tablet")
	desktop, a, tablet, data, failing := n[0], n[1], n[3], random(tooLarge), false
	w.isolate(desktop)
	a.put("f", data)
	w.run(time.Second)
	w.isolate(tablet)
	next := a.put("f", random(tooLarge))
	w.run(5 * time.Second)
	tablet.hearOf(next, a)
	desktop.evict(a)
	desktop.evict(n[2])
	tablet.cfg.Disk = unopenable{tablet.cfg.Disk, &failing}
	tablet.evictAndRejoin(desktop)
	tablet.store.Rest()
	failing = true
	w.connect(tablet, desktop)
	w.stepUntil(func() bool { return tablet.attic.tried })
	tablet.kill()
	failing = false
	tablet.open()
	w.wantEverywhere([]*node{desktop, tablet}, string(data))
}

// A thief may have made the deletion, and the laptop's history has the only copy of a save that the circle lists.
func TestDeletionThatTheCircleNeverHeardOfTakesNoSaveAtARejoin(t *testing.T) {
	w, n := newWorld(t, "a", "laptop")
	a, laptop, video := n[0], n[1], random(tooLarge)
	w.between(a, laptop).urgentOnly = true
	laptop.put("video", video)
	w.run(time.Second)
	w.isolate(laptop)
	laptop.remove("video")
	laptop.collector.Demand()
	w.run(5 * time.Second)
	laptop.evictAndRejoin(a)
	w.wantEverywhere(n, string(video))
}
