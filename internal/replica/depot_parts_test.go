package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/deposit"
)

// has reports whether a device has all of a file on its own disk. Until then it must give no reader any of it as the whole.
func (n *node) has(name string, want []byte) bool {
	n.w.t.Helper()
	data, err := n.read(name)
	if err == nil && len(data) == len(want) && slices.Equal(data, want) {
		return true
	} else if err == nil && len(data) < len(want) && len(data) > 0 && slices.Equal(data, want[:len(data)]) {
		n.w.t.Fatalf("%s reads %d of the %d bytes of %s", n.name, len(data), len(want), name)
	}
	return false
}

// turns has two devices take turns until the second has a file. It returns the second's sittings, and the bytes that both have sent.
func (w *town) turns(from, to *node, name string, data []byte) (sittings, sent int) {
	w.t.Helper()
	for ; !to.has(name, data); sittings++ {
		if sittings == 12 {
			w.t.Fatalf("%s has not reached %s", name, to.name)
		}
		sent += w.sit(from, to)
	}
	return sittings, sent
}

func tightTown(t *testing.T, names ...string) (*town, []*node) {
	w, n := newTown(t, names...)
	w.depot.SetQuota(tight)
	return w, n
}

func TestAFileOfThreeQuotasCrossesInParts(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop", "spare")
	laptop, desktop, video := n[0], n[1], random(3*tight)
	save := laptop.put("video", video)
	sent := w.sit(laptop, desktop)
	note := random(2000)
	sent += w.visit(laptop, func() { laptop.put("note", note) }).up
	laptop.wantLevel(save, Deposited, false)
	status := laptop.Status().Depot
	if e, _ := errors.AsType[*TooLarge](status.Refusal); e == nil || !e.InParts || status.Waiting.Done < 3*tight/2 || status.Waiting.Done > 2*tight {
		t.Fatalf("after two sittings: %+v", status)
	}
	sent += w.sit(desktop)
	desktop.wantFile("note", note)

	sittings, rest := w.turns(laptop, desktop, "video", video)
	sent += rest + w.sit(laptop, desktop, laptop)
	if sittings != 2 || sent > len(video)*11/10 {
		t.Fatalf("it took %d sittings and %d bytes", 2+sittings, sent)
	} else if s := laptop.Status(); s.UnsyncedChanges != 0 || s.Depot.Refusal != nil {
		t.Fatalf("at the end: %+v", s)
	}
}

func TestAFileThatIsSavedAgainGoesOnFromWhatHasCrossed(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop")
	laptop, desktop, video := n[0], n[1], random(3*tight)
	laptop.put("video", video)
	sent := w.sit(laptop, desktop, laptop) // One quota has crossed, and one waits.
	for at := 1000; at < len(video); at += tight / 2 {
		video[at]++
	}
	laptop.put("video", video)
	sent += w.sit(laptop, desktop)
	sittings, rest := w.turns(laptop, desktop, "video", video)
	if sent += rest; sittings != 2 || sent > len(video)*11/10 {
		t.Fatalf("it took %d sittings and %d bytes", 2+sittings, sent)
	}
	w.sit(laptop)
	w.wantParcels(0)
}

func TestThePartsOfAReplacedFileMakeWay(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop")
	laptop, desktop, second := n[0], n[1], random(3*tight/2)
	laptop.put("video", random(2*tight))
	w.sit(laptop)
	laptop.put("video", second)
	if sittings, _ := w.turns(laptop, desktop, "video", second); sittings != 2 {
		t.Fatalf("the second version took %d sittings", sittings)
	}
}

func TestARestoredCollectorStartsLower(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop")
	laptop, desktop, video := n[0], n[1], random(2*tight)
	laptop.put("video", video)
	restore := desktop.backUp()
	w.isolate(desktop)
	w.sit(laptop, desktop, laptop)
	restore()
	w.turns(laptop, desktop, "video", video)
}

func TestAThirdDeviceGetsALargeFileInParts(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop", "home")
	laptop, home, video := n[0], n[2], random(3*tight)
	laptop.put("video", video)
	w.connect(laptop, n[1])
	w.run(depotDialTime)
	w.isolate(laptop)
	n[1].wantFile("video", video)
	if sittings, sent := w.turns(laptop, home, "video", video); sittings > 5 || sent > len(video)*11/10 {
		t.Fatalf("it took %d sittings and %d bytes", sittings, sent)
	}
}

func TestThreeDevicesThatTakeTurnsAllGetALargeFile(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop", "home")
	video := random(3 * tight)
	n[0].put("video", video)
	for round := 0; !n[1].has("video", video) || !n[2].has("video", video); round++ {
		if round == 12 {
			t.Fatal("it has not reached both")
		}
		w.sit(n[0], n[1+round%2])
	}
}

func TestACacheIsSentNoPart(t *testing.T) {
	w, n := tightTown(t, "laptop", "cache")
	laptop, cache := n[0], n[1]
	cache.reboot(func() { cache.cfg.CacheSize = tight })
	w.sit(cache)
	laptop.put("video", random(2*tight))
	sent := w.sit(laptop, cache, laptop)
	if e, _ := errors.AsType[*TooLarge](laptop.Status().Depot.Refusal); sent > tight/16 || e == nil || e.InParts {
		t.Fatalf("it has sent %d bytes, and says %v", sent, e)
	}
}

func TestAPartIsNotSignedForBeforeItIsDurable(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop")
	laptop, desktop, video := n[0], n[1], random(2*tight)
	laptop.put("video", video)
	w.sit(laptop)
	l := w.dial(desktop)
	w.stepUntil(func() bool { return l.session.survey != nil && len(l.session.survey.parts) > 0 })
	for l.send(lane.Urgent) {
	}
	if part := l.session.survey.parts[0]; l.session.verdictOnPart(part) != 0 || slices.ContainsFunc(l.session.ownReport().Ranges, func(u deposit.Unfinished) bool { return u.Ranges.Overlaps(part.Label.Part.Range) }) {
		t.Fatal("it tells of a part before the commit")
	}
	w.run(time.Second)
	l.hangUp()
	w.turns(laptop, desktop, "video", video)
}

func TestARemovedDevicesPartsAreLeftWork(t *testing.T) {
	for _, whole := range []bool{false, true} {
		t.Run(fmt.Sprint(whole), func(t *testing.T) {
			w, n := tightTown(t, "laptop", "desktop", "spare")
			laptop, desktop, video := n[0], n[1], random(3*tight/2)
			laptop.put("video", video)
			if whole {
				w.sit(laptop, desktop)
			}
			w.sit(laptop)
			w.remove(desktop, laptop)
			w.dial(desktop)
			w.run(time.Second)
			if left := desktop.Status().Left; len(left) != 1 {
				t.Fatalf("it has left %v", left)
			}
			err := desktop.during(func(ctx context.Context) error { _, err := desktop.TakeLeft(ctx, laptop.self, time.Time{}); return err })
			if whole {
				must.Get(0, err)
				desktop.wantFile("video", video)
				return
			} else if !errors.Is(err, ErrLeftIncomplete) {
				t.Fatalf("a recovery of half a file gives %v", err)
			}
			must.Get(0, desktop.during(func(ctx context.Context) error { _, err := desktop.DiscardLeft(ctx, laptop.self); return err }))
			if parts := desktop.depot.listing.Parts(); len(parts) > 0 {
				t.Fatalf("a discard leaves %d parts", len(parts))
			}
		})
	}
}

func TestASmallFileThatHasBegunInPartsEndsSo(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	w.depot.SetQuota(1 << 20)
	laptop, desktop, second := n[0], n[1], random(600_000)
	laptop.put("first", random(500_000))
	sent := w.sit(laptop)
	laptop.put("second", second)
	sent += w.sit(laptop, desktop)
	crossed := laptop.crossed(laptop.book.Content)
	if _, rest := w.turns(laptop, desktop, "second", second); crossed == 0 || sent+rest > 1_250_000 {
		t.Fatalf("it took %d bytes, after %d had crossed", sent+rest, crossed)
	}
}

func TestACopyThatCannotShowYetIsRememberedAfterARestart(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	laptop.inOrder = true
	laptop.put("first", random(3*tight/2))
	save := laptop.put("second", random(tight/4))
	w.sit(laptop, desktop, laptop)
	blocked := slices.Clone(laptop.book.Peers[0].Blocked)
	if !laptop.book.Peers[0].Content.Includes(blocked) || len(blocked) == 0 {
		t.Fatalf("the desktop reports %+v", laptop.book.Peers[0])
	}
	laptop.reboot()
	if p := laptop.book.Peers[0]; !p.Content.Includes(blocked) || !p.Blocked.Includes(blocked) {
		t.Fatalf("after a restart it is taken to have %+v", p)
	}
	laptop.wantLevel(save, Synced, false)
}

func TestAFileInPartsMayBeMovedOrDeleted(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop", "spare")
	laptop, desktop, video := n[0], n[1], random(2*tight)
	laptop.put("video", video)
	sent := w.sit(laptop, desktop)
	laptop.move("video", "film")
	w.remove(laptop, n[2])
	w.connect(laptop, desktop)
	w.stepUntil(func() bool { return desktop.Log().Epoch() == laptop.Log().Epoch() })
	w.isolate(laptop)
	if _, rest := w.turns(laptop, desktop, "film", video); sent+rest > len(video)*11/10 {
		t.Fatalf("it took %d bytes", sent+rest)
	}

	laptop.put("other", random(2*tight))
	w.sit(laptop, desktop, laptop)
	laptop.remove("other")
	if w.sit(laptop); len(laptop.depot.listing.Parts()) > 0 {
		t.Fatal("the parts of a deleted file stay")
	}
	if w.sit(desktop, laptop); len(laptop.member(desktop.self).Ranges) > 0 {
		t.Fatal("the desktop still tells of it")
	}
}

func TestPartsStopForADiskThatIsTooSmall(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop")
	laptop, desktop, video, free := n[0], n[1], random(4*tight), int64(3*tight)
	desktop.reboot(func() { desktop.cfg.Disk = tightDisk{desktop.cfg.Disk, &free} })
	laptop.put("video", video)
	w.sit(laptop, desktop)
	if sent := w.sit(laptop, desktop, laptop, desktop, laptop); sent > tight/16 {
		t.Fatalf("%d more bytes have been sent", sent)
	}
	free = 90 << 20
	w.sit(desktop)
	w.turns(laptop, desktop, "video", video)
}

func TestPartsWaitForALinkThatIsNotMetered(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop")
	laptop, desktop, video := n[0], n[1], random(3*tight/2)
	laptop.put("video", video)
	w.sit(laptop)
	desktop.SetMetered(true)
	if l := w.visit(desktop); l.down > tight/16 {
		t.Fatalf("it has downloaded %d bytes", l.down)
	} else if sent := w.sit(laptop); sent > tight/16 {
		t.Fatalf("the laptop has sent %d bytes again", sent)
	}
	desktop.SetMetered(false)
	w.turns(laptop, desktop, "video", video)
}

func TestALargerQuotaSealsAFileThatHadBegunInParts(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop")
	laptop, desktop, video := n[0], n[1], random(3*tight)
	laptop.put("video", video)
	w.sit(laptop, desktop, laptop)
	w.depot.SetQuota(8 * tight)
	w.sit(laptop)
	if s := laptop.Status(); s.Deposited != 1 || s.Depot.Refusal != nil {
		t.Fatalf("%d files are deposited, with %+v", s.Deposited, s.Depot)
	}
	w.sit(desktop, laptop)
	desktop.wantFile("video", video)
	w.wantParcels(0)
}

// A part shares its lists with older ones, which its own chunks may displace after it has asked about them.
func TestASleepWaitsForAParcelThatTheDepotHasLackedAChunkOf(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop := n[0]
	save := laptop.put("video", random(2<<20))
	laptop.depot.hurrying++ // DepositAll would not return, since the clock stands still meanwhile.
	l := w.dial(laptop)
	w.stepUntil(func() bool { return l.up > 1<<20 })
	x := l.session.loads[len(l.session.loads)-1]
	x.unsent, l.session.shunFor = x.unsent[1:], minShun // After the first such refusal it would not wait at all.
	w.stepUntil(func() bool { return len(l.session.shuns) > 0 })
	w.settle()
	if l.session.atRest() {
		t.Fatal("it would sleep before it has tried again")
	}
	w.run(time.Second)
	if laptop.wantLevel(save, Deposited, true); !l.session.atRest() {
		t.Fatal("it does not come to rest")
	}
}

func TestAPartThatTheDepotHasLackedAChunkOfStaysAheadOfALargerFile(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop")
	laptop, desktop, clip := n[0], n[1], random(3*tight/2)
	laptop.put("clip", clip)
	laptop.put("film", random(3*tight))
	w.sit(laptop, desktop)
	l := w.dial(laptop)
	var part *load
	w.stepUntil(func() bool {
		i := slices.IndexFunc(l.session.loads, func(x *load) bool { return x.Part != nil && len(x.unsent) > 0 })
		if i >= 0 {
			part = l.session.loads[i]
		}
		return i >= 0
	})
	part.unsent = part.unsent[1:]
	w.run(time.Minute)
	l.hangUp()
	w.sit(desktop)
	desktop.wantFile("clip", clip)
}

func TestPartsThatAMemberHasNoUseForLeaveItRoom(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop", "spare")
	laptop, desktop, second := n[0], n[1], random(2*tight)
	laptop.put("video", random(3*tight))
	w.sit(laptop, desktop)
	desktop.inOrder = true
	desktop.put("film", second)
	desktop.remove("video")
	if sittings, sent := w.turns(desktop, laptop, "film", second); sittings > 3 || sent > len(second)*11/10 {
		t.Fatalf("it took %d sittings and %d bytes", sittings, sent)
	}
}

func TestThePartsOfAFileGoInTheSittingThatDeletesIt(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop", "spare")
	laptop := n[0]
	laptop.put("video", random(2*tight))
	l := w.dial(laptop)
	if w.run(time.Second); len(laptop.depot.listing.Parts()) == 0 {
		t.Fatal("it has sent no part")
	}
	laptop.inOrder = true
	laptop.put("note", random(100))
	laptop.remove("video")
	w.run(time.Second)
	l.hangUp()
	if parts := laptop.depot.listing.Parts(); len(parts) > 0 {
		t.Fatalf("%d parts stay", len(parts))
	}
}

func TestAFileInPartsIsNamedAfterAMoveOverAnother(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop")
	laptop := n[0]
	w.together(laptop, n[1], func() { laptop.put("video", random(100)) })
	laptop.put("temp", random(2*tight))
	w.dial(laptop)
	w.run(time.Second)
	laptop.move("temp", "video")
	w.run(time.Minute)
	if s := laptop.Status(); !slices.Equal(s.TooLarge, []string{"video"}) || s.Depot.Waiting.Done < tight/2 {
		t.Fatalf("it names %q, and has sent %d bytes", s.TooLarge, s.Depot.Waiting.Done)
	}
}

func TestAFileInPartsIsNamedAfterItHasGrown(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop")
	laptop, start := n[0], random(2*tight)
	laptop.put("video", start)
	w.dial(laptop)
	w.run(time.Second)
	laptop.put("video", append(start, random(tight)...))
	w.run(time.Second)
	if got := laptop.Status().TooLarge; !slices.Equal(got, []string{"video"}) {
		t.Fatalf("it names %q", got)
	}
}

func TestDiscardedPartsLeaveTheCollectorsDisk(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	laptop.put("film", random(3*tight))
	w.sit(laptop, desktop, laptop)
	w.remove(desktop, laptop)
	w.visit(desktop, func() {
		must.Get(0, desktop.during(func(ctx context.Context) error {
			_, err := desktop.DiscardLeft(ctx, laptop.self)
			return err
		}))
	})
	w.shift(desktop)
	desktop.wantPacksUnder(1 << 20)
}
