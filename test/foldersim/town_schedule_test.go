package foldersim

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/org"
	"lockbox/test/bubble"
)

var (
	traced  = flag.Bool("shown", false, "have a town's story tell each change in what a device shows")
	leftOut = flag.Uint64("without", 0, "a bit for each step that a town's schedule leaves out")
	reroll  = flag.Int("reroll", 0, "how many throws to skip before a town's first unit is chosen, which any change to the product may shift")
)

// TestUnitsWithADepot has people make, change, move, nest and delete units on devices that meet now and then, or
// only through the depot. Each unit must always be in a state that a program has left. After a turn at the depot, each
// deposited side shows or is listed. In the end all devices are alike, have lost nothing, and come to rest.
func TestUnitsWithADepot(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playTown(t, seed, *leftOut)
		})
	}
}

// playTown plays a schedule. without has a bit for each step to leave out.
func playTown(t *testing.T, seed, without uint64) {
	bubble.Test(t, func(t *testing.T) {
		c := climateOf(seed)
		s := &townSchedule{town: newTown(t, seed, c.size, c.configure), climate: c}
		defer s.end()
		s.play(seed, without)
	})
}

type townSchedule struct {
	*town
	climate
	// spoilt says that the depot has lost something.
	spoilt    bool
	snapshots []snapshot
}

const townSteps = 24

func (s *townSchedule) play(seed, without uint64) {
	s.note("%+v", s.climate)
	s.slow = s.slowLinks
	for range *reroll {
		s.Uint64()
	}
	s.use(s.devices[0], true, func(u *user) { u.found(s.IntN(3)) })
	s.level()
	for step := range uint64(townSteps) {
		if without>>step&1 == 0 {
			s.Rand = dice(seed, 100+step) // So leaving one out changes little of the others.
			s.act(pick(s.schedule, s.devices...))
			for range s.IntN(3) * s.IntN(40) {
				if !s.advance() {
					time.Sleep(tick)
				}
			}
		}
	}
	s.level()
	s.wantRest()
	s.meet()
	s.wantLevel()
	for _, d := range s.devices {
		s.wantBytes(d)
	}
}

func (s *townSchedule) act(d *device) {
	tops := s.list(d).sides().paths()
	switch dice := s.IntN(100); {
	case dice < 18:
		s.turn(d)
	case dice < 23:
		s.note("%s dials the depot", d.name)
		s.dial(d)
	case dice < 28:
		s.note("%s is cut off", d.name)
		s.part(d)
	case dice < 36 && s.meetings:
		other := pick(s.schedule, s.devices...)
		s.note("%s meets %s", d.name, other.name)
		s.connect(d, other)
	case dice < 36:
		s.turn(d)
	case dice < 40:
		s.switchOff(d)
		s.switchOn(d)
	case dice < 45 && s.holds[d] != nil:
		s.letGo(d)
	case dice < 45 && tops != nil:
		s.hold(d, pick(s.schedule, tops...))
	case dice < 53 && s.trouble != calm:
		s.meetTrouble(d)
	default:
		s.work(d)
	}
}

func (s *townSchedule) work(d *device) {
	s.use(d, s.IntN(3) > 0, func(u *user) {
		switch tops, dice := s.list(d).sides().paths(), s.IntN(10); {
		case tops == nil || s.rearranging && dice < 2:
			u.found(s.IntN(waysToFound))
		case s.rearranging && dice < 5:
			u.rearrange(pick(s.schedule, tops...), pick(s.schedule, tops...))
		default:
			u.edit(pick(s.schedule, tops...))
		}
	})
}

func (s *townSchedule) meetTrouble(d *device) {
	switch s.trouble {
	case damage:
		s.damage(d)
	case eviction:
		if len(s.devices) > 2 {
			s.lose(d)
		}
	case restoring:
		s.restore(d)
	case undoing:
		s.undo(d)
	}
}

// visit has a device collect from the depot and deposit, with no peer in reach. It reports whether all is deposited.
func (w *town) visit(d *device) bool {
	w.part(d)
	w.dial(d)
	w.run(6 * time.Second)
	err := w.await(d.shared.DepositAll)
	w.note("%s has taken a turn: %v", d.name, err)
	w.hangUp(d)
	if err == nil && !w.bereft {
		w.wantHeld(d)
	}
	return err == nil
}

// turn is a visit, after which each side that was deposited before must show, or be listed.
func (s *townSchedule) turn(d *device) {
	done := s.visit(d)
	shown := s.list(d).sides()
	state, found := s.missing(s.deposited, shown)
	if found && !s.spoilt && s.holds[d] == nil && d.shared.Status().AwaitedSides == nil {
		s.fail("hidden: %s has %q, and says nothing of%s", d.name, shown, state)
	}
	if done {
		s.deposited, s.saved[d] = append(s.deposited, s.saved[d]...), nil
	}
}

func (w *town) meet() {
	w.note("all meet")
	for range 2 {
		w.connectAll()
		w.run(15 * time.Second)
	}
}

// level has all devices come to one folder: by turns, unless they have meetings. It leaves them apart.
func (s *townSchedule) level() {
	for _, d := range s.devices {
		s.letGo(d)
	}
	if s.meetings || s.spoilt {
		for _, d := range s.devices {
			s.dial(d)
		}
		s.meet()
	} else {
		for round, before := 0, ""; before != s.frontiers() || round < 2; round++ {
			if before = s.frontiers(); round > 8+len(s.devices) {
				s.fail("restless: the devices still write after %d rounds", round)
			}
			for _, d := range s.devices {
				s.turn(d)
			}
		}
	}
	s.wantLevel()
	s.part(s.devices...)
}

// frontiers changes whenever a device writes a version, or hears of one.
func (w *town) frontiers() (text string) {
	for _, d := range w.devices {
		text += fmt.Sprint(replica.Frontier(d.shared.Replica), w.seen[d])
	}
	return text
}

func (s *townSchedule) wantRest() {
	s.meet()
	before := s.frontiers()
	if s.run(2 * time.Minute); s.frontiers() != before {
		s.fail("restless: idle devices have gone from %s to %s", before, s.frontiers())
	}
}

// damage has the depot lose a third of what it holds, or a device some content that its peers have.
func (s *townSchedule) damage(d *device) {
	if n := s.IntN(6); n < 3 {
		s.note("the depot is damaged")
		s.depot.Lose(func(data []byte) bool { return len(data)%3 == n })
		s.spoilt = true
	} else if d == s.devices[0] {
		s.damageDisk(d, 1)
	}
}

func (s *townSchedule) damageDisk(d *device, flaws int) {
	s.level()
	s.meet()
	s.switchOff(d)
	for range flaws {
		s.rot(d)
	}
	s.switchOn(d)
	s.part(s.devices...)
	s.spoilt = true
	var report replica.Report
	err := s.await(func(ctx context.Context) (err error) {
		report, err = d.shared.Verify(ctx)
		return err
	})
	s.note("%s is damaged, and verifies: %v", d.name, err)
	if err == nil && report.Damaged == report.Repaired {
		s.wantHeld(d)
	}
}

// rot changes a byte in each pack of a device that is off.
func (w *town) rot(d *device) {
	home := d.disk.Mount()
	for name, data := range d.disk.Synced().Files() {
		if data = bytes.TrimRight(data, "\x00"); strings.HasSuffix(name, ".pack") && len(data) > 0 {
			at, f := w.IntN(len(data)), must.Get(home.Open(name))
			must.Get(f.WriteAt([]byte{^data[at]}, int64(at)))
			w.check(home.Sync(f))
			w.check(f.Close())
		}
	}
}

// lose has a device do some last work, and be evicted. Without history the manual promises
// less of a lost device's side of a conflict, so there is none then.
func (s *townSchedule) lose(d *device) {
	if s.history != "full" {
		s.level()
	}
	for range s.IntN(3) {
		s.use(d, true, func(u *user) { u.putWhole("one.app") })
		s.work(d)
	}
	if s.IntN(3) > 0 {
		s.turn(d)
	}
	if s.evict(d); s.history != "full" {
		s.level()
	}
}

// evict loses a device. Another evicts it, and recovers what it has left with the depot.
func (w *town) evict(lost *device) {
	w.switchOff(lost)
	w.bereft = true
	w.devices = slices.DeleteFunc(w.devices, func(d *device) bool { return d == lost })
	by, owner, id := pick(w.schedule, w.devices...), ed25519.NewKeyFromSeed(make([]byte, 32)), lost.shared.Self()
	w.note("%s evicts %s", by.name, lost.name)
	record := must.Get(by.shared.Log().Evict(id, by.shared.Self(), org.KeyOf(owner)))
	w.check(record.Sign(by.shared.cfg.Sign, owner))
	for _, d := range w.devices { // The hub tells them.
		w.check(d.shared.Merge([][]byte{record.Marshal()}))
	}
	w.depot.SetLog(by.shared.Log())
	w.dial(by)
	w.run(5 * time.Second)
	err := w.await(func(ctx context.Context) error {
		_, err := by.shared.TakeLeft(ctx, id, time.Time{})
		return err
	})
	w.note("%s recovers: %v", by.name, err)
	w.visit(by)
}
