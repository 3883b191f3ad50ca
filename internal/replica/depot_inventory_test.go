package replica

import (
	"context"
	"crypto/ed25519"
	"crypto/hpke"
	"errors"
	"fmt"
	"io/fs"
	"reflect"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/inventory"
	"lockbox/internal/rules/stakes"
)

// A guarded town's circle has a standby.
type guarded struct {
	*town
	sign ed25519.PrivateKey
	kem  hpke.PrivateKey
	log  *circle.Log
	// lost has the time that the user would give for each device that is.
	lost map[circle.DeviceID]time.Time
}

func newGuarded(t *testing.T, names ...string) (*guarded, []*node) {
	town, nodes := newTown(t, names...)
	w := &guarded{town: town, sign: newKey(), kem: must.Get(hpke.MLKEM768X25519().GenerateKey()), lost: map[circle.DeviceID]time.Time{}}
	w.depot.SetInventories(1 << 30)
	first := nodes[0]
	join := must.Get(first.Log().JoinStandby(circle.IDOf(w.sign), w.kem.PublicKey().Bytes(), first.self, w.ownerKey()))
	w.tell(must.Get(first.Log().Add(join, w.sign, first.cfg.Sign, w.owner)))
	return w, nodes
}

// tell gives a log to the depot, and to the devices that are not lost.
func (w *guarded) tell(log *circle.Log) {
	w.log = log
	w.depot.SetLog(log)
	for _, n := range w.nodes {
		if _, lost := w.lost[n.self]; !lost {
			must.Get(0, n.Merge(log.Since(nil)))
		}
	}
}

func (w *guarded) lose(nodes ...*node) {
	w.run(time.Second)
	for _, n := range nodes {
		w.lost[n.self] = w.now
	}
	w.run(time.Second)
}

// admit has the standby let a machine in, which evicts the lost devices.
func (w *guarded) admit() *node {
	m, log := w.newNode(), w.log
	id := circle.IDOf(m.cfg.Sign)
	log = must.Get(log.Add(must.Get(log.Join(id, "machine", m.cfg.KEM[0].PublicKey().Bytes(), circle.IDOf(w.sign), w.ownerKey())), m.cfg.Sign, w.sign, w.owner))
	for lost := range w.lost {
		if log.Live(lost) {
			log = must.Get(log.Add(must.Get(log.Evict(lost, id, w.ownerKey())), m.cfg.Sign, w.owner))
		}
	}
	m.name, m.cfg.Circle = "machine", log.ID()
	must.Get(0, Join(m.cfg.Disk, m.cfg.Tenure, log))
	m.open()
	m.ExpectDepot(true)
	w.tell(log)
	return m
}

// rescue leaves the machine asleep as soon as it has the names.
func (w *guarded) rescue() (m *node, taken Taken) {
	m = w.admit()
	return m, w.take(m)
}

func (w *guarded) take(m *node) (taken Taken) {
	l := w.dial(m)
	defer l.hangUp()
	must.Get(0, m.during(func(ctx context.Context) (err error) {
		taken, err = m.TakeInventories(ctx, []StandbyKey{{circle.IDOf(w.sign), w.kem}}, inventory.Cut{Before: w.lost, Now: w.now}, nil)
		return err
	}))
	return taken
}

// work is a sitting that is long enough to fetch all that there is, and to hear every denial.
func (w *guarded) work(n *node, things ...func()) *line {
	return w.visit(n, append(things, func() { w.run(30 * time.Second) })...)
}

func (w *guarded) pass(days int) {
	w.now = w.now.Add(time.Duration(days) * 24 * time.Hour)
	w.depot.Tend()
}

func (n *node) wantAbsent(path string, why error) {
	n.w.t.Helper()
	if _, err := n.read(path); !errors.Is(err, why) {
		n.w.t.Fatalf("%s: reading %s gives %v, want %v\n%s", n.name, path, err, why, Describe(n.Replica))
	}
}

func TestARescueGivesALoneUserTheFolder(t *testing.T) {
	w, n := newGuarded(t, "laptop")
	laptop, files := n[0], map[string][]byte{"video": random(3 << 20), "a/empty": nil}
	for i := range 600 {
		files[fmt.Sprint("a/", i)] = random(10 + i)
	}
	for name, data := range files {
		laptop.put(name, data)
	}
	laptop.put("gone", random(10))
	w.work(laptop)
	files["video"] = append(files["video"], 1)
	up := w.visit(laptop, func() {
		laptop.put("video", files["video"])
		laptop.remove("gone")
	}).up
	if up > 100<<10 {
		t.Errorf("an edit has cost %d bytes", up)
	}
	w.lose(laptop)
	w.visit(laptop, func() { laptop.put("a/1", []byte("the thief's")) })

	m, taken := w.rescue()
	if !reflect.DeepEqual(taken, Taken{Inventories: 1, Files: len(files), Kept: len(files), AsOf: taken.AsOf, CutOff: true, From: []string{"hub"}}) || taken.AsOf.IsZero() {
		t.Errorf("it has taken %+v", taken)
	}
	m.reboot(m.dropIndex)
	if listed := m.Status().Files; listed != len(files) {
		t.Errorf("with a new index it lists %d files", listed)
	}
	w.work(m)
	m.wantFiles(files)
	m.wantAbsent("gone", fs.ErrNotExist)
	if status := m.Status(); status.Inventory.At.IsZero() || status.Inventory.Fetching+status.Inventory.Believed+status.Lost+status.Absent > 0 {
		t.Errorf("its status is %+v", status)
	}
}

// A stop asks from another goroutine, so the answer must hold whenever the lock is free.
func TestAStopWaitsForTheInventoryBetweenItsSteps(t *testing.T) {
	w, n := newGuarded(t, "laptop")
	laptop := n[0]
	w.work(laptop, func() { laptop.put("first", random(10)) })
	l := w.dial(laptop)
	defer l.hangUp()
	w.run(time.Minute)
	laptop.put("film", random(2<<20))
	looks := 0
	laptop.mu.Do(func() {
		laptop.mu.Measure(func() int { looks++; return looks }, 0, func(int) {
			if in, s := laptop.inventoryStatus(), laptop.depot.session; s != nil && s.stocked() && in.Unlisted == 0 && in.Kept != 2 {
				t.Errorf("it calls its inventory done with %d of 2 files kept", in.Kept)
			}
		})
	})
	must.Get(0, laptop.during(laptop.DepositAll))
	if kept := laptop.Status().Inventory.Kept; kept != 2 {
		t.Errorf("it has stopped with %d of 2 files kept", kept)
	}
}

func TestARescueGoesByCheckpoints(t *testing.T) {
	w, n := newGuarded(t, "laptop")
	laptop, text := n[0], random(100)
	w.work(laptop, func() { laptop.put("note", random(100)); laptop.put("gone", random(100)) })
	laptop.put("note", text)
	laptop.remove("gone")
	w.outliveHistory(laptop)
	w.work(laptop, func() { laptop.put("later", text) })
	w.lose(laptop)
	m, _ := w.rescue()
	w.work(m)
	m.wantFiles(map[string][]byte{"note": text, "later": text})
	m.wantNames(2)
}

func TestAMachineWithNoInventoryIsStillCatchingUp(t *testing.T) {
	w, n := newGuarded(t, "laptop")
	n[0].put("note", random(10))
	w.lose(n[0])
	w.work(n[0]) // Only the thief has made one.
	m, taken := w.rescue()
	w.work(m)
	if m.wantAbsent("note", ErrCatchingUp); taken.Inventories > 0 || !m.Status().Inventory.At.IsZero() {
		t.Errorf("it has taken %+v, and keeps %+v", taken, m.Status().Inventory)
	}
}

func TestAMachineListsWhatOnlyTheDesktopHas(t *testing.T) {
	w, n := newGuarded(t, "laptop", "desktop")
	laptop, desktop, film, last := n[0], n[1], random(200_000), random(100)
	w.depot.SetInventories(100_000)
	w.together(laptop, desktop, func() { laptop.put("film", film) })
	w.work(laptop, func() { laptop.put("last", last) })
	w.lose(laptop)

	m, _ := w.rescue()
	var save *Receipt
	w.work(m, func() { save = m.put("new", last) })
	m.wantLevel(save, Deposited, true)
	m.wantFile("last", last)
	m.wantAbsent("film", ErrNotHere)
	if status := m.Status(); status.Inventory.Believed != 1 || status.Unheld+status.Lost > 0 || len(m.told().Firm) > 0 {
		t.Errorf("its status is %+v, and it calls %v firm", status, m.told().Firm)
	}
	for range 3 {
		w.work(desktop)
		w.work(m)
	}
	for _, n := range []*node{m, desktop} {
		n.wantFiles(map[string][]byte{"film": film, "last": last, "new": last})
	}
}

// unkept has the laptop and a server make some changes whose content no inventory keeps, and loses both.
func (w *guarded) unkept(laptop, server *node, changes func()) *node {
	w.depot.SetInventories(100_000)
	w.depot.SetQuota(100_000)
	w.together(laptop, server, changes)
	w.work(laptop)
	w.lose(laptop, server)
	m, _ := w.rescue()
	w.work(m)
	return m
}

func TestAVersionThatNobodyHasGivesWay(t *testing.T) {
	w, n := newGuarded(t, "laptop", "server", "desktop")
	laptop, desktop, old := n[0], n[2], random(200_000)
	w.together(laptop, desktop, func() { laptop.put("deck", old) })
	m := w.unkept(laptop, n[1], func() { laptop.put("deck", random(200_000)) })
	m.wantAbsent("deck", ErrNotHere)
	w.together(m, desktop, func() { w.run(30 * time.Second) })
	m.wantFile("deck", old)
	desktop.wantFile("deck", old)
	if status := m.Status(); status.Lost != 1 {
		t.Errorf("its user is told of %d", status.Lost)
	}
	m.reboot()
	m.wantFile("deck", old)
}

func TestAKeptSaveThatFollowsALostOneStays(t *testing.T) {
	w, n := newGuarded(t, "laptop", "server", "desktop")
	laptop, desktop, old := n[0], n[2], random(200_000)
	w.together(laptop, desktop, func() { laptop.put("draft", old) })
	replaced := desktop.archive.tree.Files.First()
	laptop.inOrder = true
	laptop.put("book", random(200_000))
	laptop.put("draft", []byte("see the book"))
	m := w.unkept(laptop, n[1], func() {})
	m.wantFile("draft", []byte("see the book"))
	w.together(m, desktop, func() { w.run(30 * time.Second) })
	if status := m.Status(); status.Inventory.Recanted != 0 || status.Lost != 1 {
		t.Errorf("its status is %+v", status)
	}
	m.reboot()
	w.together(m, desktop, func() { w.run(30 * time.Second) })
	for _, n := range []*node{m, desktop} {
		n.wantFile("draft", []byte("see the book"))
		n.wantAbsent("book", fs.ErrNotExist)
		if !n.archive.tree.Past.Has(replaced) || !n.book.Content.Has(replaced) {
			t.Errorf("%s does not have the earlier draft in history", n.name)
		}
	}
}

func TestALoneMachineGoesOnWithoutWhatWasNotKept(t *testing.T) {
	w, n := newGuarded(t, "laptop", "server")
	laptop, note := n[0], random(100)
	laptop.inOrder = true
	laptop.put("film", random(200_000))
	laptop.put("note", note)
	m := w.unkept(laptop, n[1], func() {})
	if status := m.Status(); status.Lost != 1 {
		t.Errorf("its user is told of %d", status.Lost)
	}
	m.reboot(m.dropIndex)
	m.wantFile("note", note)
	m.wantAbsent("film", fs.ErrNotExist)
}

func TestAUnitThatIsNotWholeTakesNoChange(t *testing.T) {
	w, n := newGuarded(t, "laptop", "server", "desktop")
	laptop, desktop := n[0], n[2]
	w.together(laptop, desktop, func() {
		laptop.put(".git/HEAD", random(10))
		laptop.gitCommit(0)
	})
	w.work(laptop)
	whole := laptop.sides()[".git"]
	m := w.unkept(laptop, n[1], func() {
		laptop.gitCommit(1)
		laptop.remove(".git/object0")
	})
	m.wantSides(laptop.sides()[".git"])
	if _, err := m.tryPut(".git/main", random(41)); !errors.Is(err, errUnitNotWhole) {
		t.Fatalf("a change gives %v", err)
	}
	w.together(m, desktop, func() { w.run(30 * time.Second) })
	m.reboot()
	w.together(m, desktop, func() { w.run(30 * time.Second) })
	m.wantSides(whole)
	desktop.wantSides(whole)
	w.together(m, desktop, func() { m.gitCommit(2) })
	desktop.wantSides(m.sides()[".git"])
}

func TestARestoredDeviceTakesItsOwnInventoryFirst(t *testing.T) {
	w, n := newGuarded(t, "laptop")
	laptop, later := n[0], random(5000)
	w.work(laptop, func() { laptop.put("note", random(100)) })
	restore := laptop.backUp()
	laptop.ExpectDepot(true)
	w.work(laptop, func() { laptop.put("note", later) })
	restore()
	laptop.ExpectDepot(true)
	w.work(laptop)
	laptop.wantFile("note", later)
}

func TestAFreshInventoryKeepsWhatItsPredecessorDid(t *testing.T) {
	w, n := newGuarded(t, "laptop", "server")
	laptop, deck, note := n[0], random(30_000), random(100)
	w.depot.SetInventories(100_000)
	w.work(laptop, func() { laptop.put("deck", deck) })
	w.work(laptop, func() { laptop.put("deck", random(200_000)) })
	w.pass(8)
	if up := w.work(laptop, func() { laptop.put("note", note) }).up; up > len(deck) {
		t.Errorf("beginning afresh has cost %d bytes", up)
	}
	w.pass(8)
	laptop.reboot(laptop.dropIndex)
	w.work(laptop)
	if own := laptop.inventories.own; len(own) != 1 || own[0].Outworn(w.now) || w.now.Sub(time.Unix(0, own[0].Begun)) < inventory.Afresh {
		t.Fatalf("it has the inventories %+v", own)
	}
	w.depot.Lose(func(data []byte) bool { return len(data) > 40_000 }) // The ordinary deposit
	w.lose(n...)
	m, _ := w.rescue()
	w.work(m)
	m.wantFiles(map[string][]byte{"deck": deck, "note": note})
}

func TestAMachineGetsUnsyncedWorkFromOrdinaryParcels(t *testing.T) {
	w, n := newGuarded(t, "laptop", "desktop")
	laptop, film := n[0], random(500_000)
	w.depot.SetInventories(100_000)
	w.work(laptop, func() { laptop.put("film", film) })
	w.lose(laptop)
	m, _ := w.rescue()
	w.work(m)
	m.wantFile("film", film)
}

func TestADamagedInventoryIsBegunAfresh(t *testing.T) {
	w, n := newGuarded(t, "laptop")
	laptop, note := n[0], random(100)
	w.work(laptop, func() { laptop.put("note", note) })
	w.depot.Lose(func([]byte) bool { return true })
	w.work(laptop)
	w.lose(laptop)
	m, _ := w.rescue()
	w.work(m)
	m.wantFile("note", note)
}

func TestARescueCountsAThiefsChangesThatAMemberHasPassedOn(t *testing.T) {
	w, n := newGuarded(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	w.work(laptop, func() { laptop.put("note", random(100)) })
	w.lose(laptop)
	w.work(laptop, func() { laptop.put("ransom", random(100)) })
	w.work(desktop)
	if _, taken := w.rescue(); taken.Files != 2 || taken.Later != 1 {
		t.Errorf("it has taken %+v", taken)
	}
}

func TestALoneMachineAsksTheDepotForWhatNoInventoryThatItTookKeeps(t *testing.T) {
	w, n := newGuarded(t, "laptop")
	laptop, film := n[0], random(500_000)
	w.work(laptop, func() { laptop.put("film", film) })
	w.lose(laptop)
	first, _ := w.rescue()
	w.depot.SetInventories(1)
	w.depot.SetQuota(100_000)
	w.work(first)
	if first.Status().Inventory.Kept > 0 {
		t.Fatal("the first machine keeps the film")
	}
	delete(w.lost, laptop.self)
	w.nodes = []*node{first}
	w.lose(first)
	second, _ := w.rescue()
	w.work(second)
	second.wantFile("film", film)
}

func TestAMachineAsksAgainOnceAnAbsentKeeperIsBack(t *testing.T) {
	w, n := newGuarded(t, "laptop")
	laptop, film := n[0], random(500_000)
	w.work(laptop, func() { laptop.put("film", film) })
	w.lose(laptop)
	m, _ := w.rescue()
	l := w.dial(m)
	l.short, l.bare = true, true
	w.run(time.Minute)
	if m.Status().Inventory.Fetching != 1 {
		t.Fatal("the film is not awaited while a keeper is away")
	}
	l.short, l.bare = false, false
	w.depot.SetQuota(1 << 29) // That brings a listing.
	w.run(time.Minute)
	if m.Status().Inventory.Fetching != 0 {
		t.Error("the film is not fetched by itself")
	}
	m.wantFile("film", film)
}

func TestAnInventorySaysWhatItLacks(t *testing.T) {
	w, n := newGuarded(t, "laptop", "desktop")
	laptop := n[0]
	w.work(laptop)
	w.visit(laptop, func() {
		w.run(time.Minute)
		laptop.put("note", random(100))
		if w.run(time.Second); laptop.Status().Inventory.Unlisted != 1 {
			t.Errorf("at once it says %+v", laptop.Status().Inventory)
		}
		if w.run(2 * inventory.LoneDelay); laptop.Status().Inventory.Unlisted != 0 {
			t.Errorf("with no member in reach it goes on saying %+v", laptop.Status().Inventory)
		}
	})
}

func TestARescueCountsAnUnsyncedFileBeforeItsContentComes(t *testing.T) {
	w, n := newGuarded(t, "laptop", "desktop")
	w.work(n[0], func() { n[0].put("slides", random(5<<20)) })
	w.lose(n[0])
	if _, taken := w.rescue(); taken.Files != 1 || taken.Kept != 1 {
		t.Errorf("it has taken %+v", taken)
	}
}

func TestAnInventoryGoesOnOnceAFullDiskHasRoom(t *testing.T) {
	w, n := newGuarded(t, "laptop")
	laptop, last := n[0], random(100)
	w.work(laptop, func() { laptop.put("note", random(100)) })
	restore := laptop.backUp()
	laptop.ExpectDepot(true)
	w.work(laptop, func() { laptop.put("note", random(5000)) })
	restore()
	full := laptop.fillable()
	laptop.ExpectDepot(true)
	*full = true
	w.work(laptop)
	if status := laptop.Status().Inventory; !errors.Is(status.Refusal, errNoRoom) {
		t.Fatalf("with a full disk it says %+v", status)
	}
	*full = false
	w.work(laptop, func() { w.run(2 * inventoryRetry) })
	if status := laptop.Status().Inventory; status.Refusal != nil {
		t.Errorf("with room again it says %+v", status)
	}
	w.visit(laptop, func() { laptop.put("last", last) })
	w.lose(laptop)
	m, _ := w.rescue()
	w.work(m)
	m.wantFile("last", last)
}

// invite has a device join, and everyone who is not lost hear of that.
func (w *guarded) invite(sponsor *node) *node {
	n := w.newcomer(sponsor, 0)
	w.tell(sponsor.Log())
	return n
}

func TestANewcomerDoubtsWhatARescuedSponsorOnlyLists(t *testing.T) {
	w, n := newGuarded(t, "laptop", "desktop")
	laptop, desktop, deck, film, note := n[0], n[1], random(200_000), random(200_000), random(100)
	w.depot.SetInventories(100_000)
	w.depot.SetQuota(100_000)
	w.together(laptop, desktop, func() { laptop.put("deck", []byte("draft")); laptop.put("note", note) })
	w.work(laptop)
	w.together(laptop, desktop, func() { laptop.put("deck", deck); laptop.put("film", film) })
	w.work(laptop)
	w.lose(laptop)
	m, _ := w.rescue()
	w.work(m)
	phone := w.invite(m)
	w.together(m, phone, func() { w.run(30 * time.Second) })
	for range 2 {
		phone.wantFile("note", note)
		phone.wantAbsent("deck", ErrCatchingUp)
		phone.wantAbsent("film", ErrCatchingUp)
		if err := phone.Stalled(); !errors.Is(err, ErrCatchingUp) {
			t.Errorf("a sync would end with %v", err)
		}
		phone.reboot()
		w.work(phone)
	}
	w.depot.SetQuota(1 << 30)
	for range 3 {
		w.work(desktop)
		w.work(phone)
	}
	phone.wantFiles(map[string][]byte{"deck": deck, "film": film, "note": note})
	if err := phone.Stalled(); err != nil {
		t.Error(err)
	}
}

func TestANewcomerWaitsWhileARescuedSponsorFetches(t *testing.T) {
	w, n := newGuarded(t, "laptop")
	laptop, film := n[0], random(5<<20)
	w.work(laptop, func() { laptop.put("film", film) })
	w.lose(laptop)
	m, _ := w.rescue()
	phone := w.invite(m)
	w.connect(m, phone)
	w.run(time.Minute)
	if m.Status().Inventory.Fetching == 0 {
		t.Fatal("the film has come with the names")
	}
	phone.wantAbsent("film", ErrCatchingUp)
	w.work(m)
	phone.wantFile("film", film)
}

func TestALoneMachineWaivesALostSaveAsItTakesItBack(t *testing.T) {
	w, n := newGuarded(t, "laptop", "server")
	laptop := n[0]
	laptop.inOrder = true
	laptop.put("film", random(200_000))
	laptop.put("note", random(100))
	w.depot.SetInventories(100_000)
	w.depot.SetQuota(100_000)
	w.together(laptop, n[1], func() {})
	w.work(laptop)
	w.lose(n...)
	m, _ := w.rescue()
	defer w.dial(m).hangUp()
	for range 300 {
		if w.run(100 * time.Millisecond); !m.archive.firm.Waived().Includes(m.catchUp.lost()) {
			t.Fatal("the note shows, and the film before it is still awaited")
		}
	}
	if lost := m.Status().Lost; lost != 1 {
		t.Errorf("its user is told of %d", lost)
	}
}

func TestARescueNamesTheUnsyncedSavesThatWereNotKept(t *testing.T) {
	w, n := newGuarded(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	w.depot.SetInventories(100_000)
	w.depot.SetQuota(100_000)
	w.together(laptop, desktop, func() { laptop.put("deck", []byte("draft")) })
	w.work(laptop)
	w.work(laptop, func() { laptop.put("deck", random(1<<20)); laptop.put("film", random(1<<20)) })
	w.lose(laptop)
	m, taken := w.rescue()
	w.work(m)
	m.reboot()
	w.work(m)
	for _, unkept := range []stakes.Files{taken.Unkept, m.Status().Inventory.Unkept} {
		if unkept.Count != 2 || !slices.Equal(unkept.Paths, []string{"deck", "film"}) {
			t.Errorf("it names %v", unkept)
		}
	}
	w.together(m, desktop, func() { w.run(30 * time.Second) })
	if status := m.Status(); status.Lost != 2 || status.Inventory.Unkept.Count > 0 {
		t.Errorf("once the desktop has denied them, its status is %+v", status)
	}
}

func TestARescueTakesNoRenameForAnUnkeptSave(t *testing.T) {
	w, n := newGuarded(t, "laptop", "desktop")
	laptop := n[0]
	w.work(laptop, func() {
		laptop.put(".git/HEAD", random(10))
		laptop.put(".git/pack", random(5<<20))
		for i := range 5 {
			laptop.gitCommit(i)
		}
	})
	want := laptop.Status().Files
	w.lose(laptop)
	if _, taken := w.rescue(); taken.Files != want || taken.Kept != want || taken.Unkept.Count > 0 {
		t.Errorf("of %d files it has taken %+v", want, taken)
	}
}

func TestARescueGetsADepositWhoseRecipientsAreAllLost(t *testing.T) {
	for _, days := range []int{0, 6, 8} {
		t.Run(fmt.Sprint(days), func(t *testing.T) {
			w, n := newGuarded(t, "laptop", "desktop")
			laptop, film := n[0], random(500_000)
			w.depot.SetInventories(100_000)
			w.work(laptop, func() { laptop.put("film", film) })
			w.lose(n...)
			m, _ := w.rescue()
			w.pass(days)
			w.work(m)
			m.wantFile("film", film)
		})
	}
}
