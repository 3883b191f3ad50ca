package hubs

import (
	"crypto/ed25519"
	"flag"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/unlock"
	"lockbox/test/proctest"
)

var (
	sleepers = flag.Int("hub.sleepers", 100_000, "devices that BenchmarkUnlock wakes")
	wakeOver = flag.Duration("hub.wake", 55*time.Second, "the time over which they wake")
)

// A sleeper is a locked home, without its files.
type sleeper struct {
	hubs   unlock.Hubs
	asker  ed25519.PrivateKey
	share  share.Share
	ticket share.Signed[share.Ticket]
}

// BenchmarkUnlock has a fleet deposit its shares, and then wake at an even rate,
// whether or not the hubs keep up. Run it with -benchtime 1x.
func BenchmarkUnlock(b *testing.B) {
	l := &hubLoad{B: b, world: proctest.New(b), trunks: map[string]*trunk{}}
	*loadCircles = (2**sleepers + 8) / 9
	l.start()
	l.found(*loadCircles)
	l.check(l.admin.Locking.SetPolicy(l.Context(), org.UnlockHub))
	var fleet []*sleeper
	l.timed("deposit", func() { fleet = l.deposit() })
	l.timed("list-with-seals", func() {
		_, err := l.admin.Fleet.Devices(l.Context(), "")
		l.check(err)
	})

	waits := make([]time.Duration, len(fleet))
	var refused atomic.Int64
	l.timed("wake", func() {
		var waking sync.WaitGroup
		began := time.Now()
		for i, s := range fleet {
			due := began.Add(*wakeOver * time.Duration(i) / time.Duration(len(fleet)))
			time.Sleep(time.Until(due))
			waking.Go(func() {
				_, _, err := s.hubs.Fetch(l.Context(), unlock.Request{
					Asker: s.asker, Spell: share.NewSpell(), Plea: wire.Plea{Ticket: s.ticket}, Patience: 5 * time.Second,
					Fits: func(got share.Share) bool { return got == s.share },
				})
				if waits[i] = time.Since(due); err != nil && refused.Add(1) == 1 {
					l.Log(err)
				}
			})
		}
		waking.Wait()
	})
	slices.Sort(waits)
	l.report(float64(len(fleet)), "devices")
	l.report(float64(refused.Load()), "refused")
	l.report(waits[len(waits)/2].Seconds()*1e3, "unlock-p50-ms")
	l.report(waits[len(waits)*99/100].Seconds()*1e3, "unlock-p99-ms")
	l.reportMemory("unlock")
}

func (l *hubLoad) deposit() (fleet []*sleeper) {
	escrowKey := share.EscrowKey(org.NewKey())
	var work errgroup.Group
	work.SetLimit(256)
	for _, d := range slices.Concat(l.circles...) {
		home := share.HomeOf(d.Log().ID(), d.ID)
		s := &sleeper{hubs: unlock.Hubs{Network: l, Home: home, List: l.admin.Hubs}, asker: org.NewKey(), share: share.Derive(d.Key)}
		fleet = append(fleet, s)
		work.Go(func() error {
			escrow, err := s.share.Escrow(home, escrowKey)
			if err == nil {
				s.ticket = share.Sign(share.Ticket{Home: home, Asker: org.KeyOf(s.asker), Escrow: escrow}, d.Key)
				_, err = s.hubs.Deposit(l.Context(), unlock.Depositor{Key: d.Key, Spell: share.NewSpell(), Share: s.share, Ticket: s.ticket}, unlock.Everyone)
			}
			return err
		})
	}
	l.check(work.Wait())
	l.circles = nil
	return fleet
}
