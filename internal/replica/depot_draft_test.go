package replica

import (
	"context"
	"fmt"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/deposit"
)

const (
	deckSize  = 1200 << 10
	deckQuota = 16 * 2 * deckSize
)

// A deck is a file that a laptop saves often, while the desktop is off.
type deck struct {
	*town
	laptop, desktop *node
	line            *line
	byRenaming      bool
	data            []byte
}

func newDeck(t *testing.T, byRenaming bool) *deck {
	w, n := newTown(t, "laptop", "desktop")
	w.depot.SetQuota(deckQuota)
	d := &deck{town: w, laptop: n[0], desktop: n[1], line: w.dial(n[0]), byRenaming: byRenaming}
	d.save(2)
	d.laptop.wantLevel(d.saveOnce(), Deposited, false)
	return d
}

func (d *deck) saveOnce() (save *Receipt) {
	d.data = random(deckSize)
	if d.byRenaming {
		d.laptop.put("deck.tmp", d.data)
		save = d.laptop.move("deck.tmp", "deck")
	} else {
		save = d.laptop.put("deck", d.data)
	}
	d.run(time.Second)
	return save
}

func (d *deck) save(times int) (last *Receipt) {
	for range times {
		last = d.saveOnce()
	}
	return last
}

func TestAFileThatIsSavedOftenDoesNotFillTheDepot(t *testing.T) {
	for _, byRenaming := range []bool{false, true} {
		t.Run(fmt.Sprint("by renaming ", byRenaming), func(t *testing.T) {
			d := newDeck(t, byRenaming)
			last := d.save(12)
			d.laptop.wantLevel(last, Deposited, false)
			if held := d.depot.Summary().Bytes; held > 3*deckSize*11/10 || d.line.up > 15*deckSize*11/10 {
				t.Fatalf("the depot holds %d bytes, after %d were sent", held, d.line.up)
			}
			if b := d.laptop.Status().Depot.Waiting; b.Bytes != 0 {
				t.Errorf("%+v seems stuck", b)
			}
			d.line.hangUp() // The lid is shut with no warning.
			d.visit(d.desktop)
			d.desktop.wantFile("deck", d.data)
		})
	}
}

func TestADraftIsSealedWithoutItsBytes(t *testing.T) {
	for name, seal := range map[string]func(*deck, *Receipt){
		"after an hour":  func(d *deck, _ *Receipt) { d.now = d.now.Add(deposit.DraftTime); d.run(time.Second) },
		"before a sleep": func(d *deck, _ *Receipt) { must.Get(0, d.laptop.during(d.laptop.DepositAll)) },
		"for a waiter": func(d *deck, save *Receipt) {
			must.Get(0, d.laptop.during(func(ctx context.Context) error { _, err := d.laptop.Wait(ctx, save, Deposited); return err }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDeck(t, false)
			save, sent := d.saveOnce(), d.line.up
			seal(d, save)
			d.laptop.wantLevel(save, Deposited, true)
			if d.line.up-sent > 20<<10 {
				t.Errorf("sealing cost %d bytes", d.line.up-sent)
			}
			d.laptop.wantLevel(d.saveOnce(), Deposited, false)
		})
	}
}

func TestADraftIsNotCalledDepositedAfterARestartAndGivesWay(t *testing.T) {
	d := newDeck(t, false)
	d.line.hangUp()
	d.laptop.reboot()
	l := d.dial(d.laptop)
	d.run(time.Second)
	if s := d.laptop.Status(); s.Deposited != 0 || l.up > 20<<10 {
		t.Fatalf("%d files are deposited, after %d bytes", s.Deposited, l.up)
	}
	d.depot.SetQuota(4 * deckSize)
	other := d.laptop.put("other", random(deckSize))
	d.run(time.Second)
	d.laptop.wantLevel(other, Deposited, true)
	l.hangUp()
	d.sit(d.desktop, d.laptop, d.desktop)
	d.desktop.wantFile("deck", d.data)
}

func TestWhichSavesAreSlow(t *testing.T) {
	d := newDeck(t, false)
	laptop := d.laptop
	want := func(save *Receipt, slow bool) {
		t.Helper()
		laptop.mu.Do(func() {
			if got := laptop.slow().Has(save.last); got != slow {
				t.Errorf("slow: %v", got)
			}
		})
	}
	d.line.frozen[lane.Bulk] = true
	want(laptop.put("deck", random(deckSize)), true)
	photo := laptop.put("photo", random(deckSize))
	want(photo, false)
	d.line.frozen[lane.Bulk] = false
	d.depot.SetQuota(6 * deckSize)
	must.Get(0, laptop.during(laptop.DepositAll))
	d.line.hangUp()

	laptop.reboot()
	first := laptop.put("first", random(deckSize/2))
	want(first, false)
	want(laptop.put("second", random(deckSize)), true)
	want(first, true)
	want(photo, false)
}

func TestASealedSaveIsNoDraftForANewcomer(t *testing.T) {
	d := newDeck(t, false)
	must.Get(0, d.laptop.during(d.laptop.DepositAll))
	d.line.hangUp()
	newcomer := d.newcomer(d.laptop, 0)
	l := d.dial(d.laptop)
	d.run(3 * time.Second)
	if l.up > 100<<10 {
		t.Fatalf("%d bytes were sent, though the depot had every chunk", l.up)
	}
	l.hangUp()
	d.sit(newcomer, d.laptop, newcomer)
	newcomer.wantFile("deck", d.data)
}
