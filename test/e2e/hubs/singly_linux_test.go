package hubs

import (
	"slices"
	"testing"
	"time"

	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/unlock"
)

// BenchmarkOneAtATime times unlocks and evictions that share no sync with another. Run it with -benchtime 1x.
func BenchmarkOneAtATime(b *testing.B) {
	const circles = 500
	l := newHubLoad(b)
	l.found(circles)
	l.check(l.admin.Locking.SetPolicy(l.Context(), org.UnlockHub))
	fleet := l.deposit()
	each := func(name string, n int, step func(int) error) {
		waits := make([]time.Duration, n)
		l.timed(name, func() {
			for i := range waits {
				began := time.Now()
				l.check(step(i))
				waits[i] = time.Since(began)
			}
		})
		slices.Sort(waits)
		l.report(waits[n/2].Seconds()*1e3, name+"-p50-ms")
		l.report(waits[n*99/100].Seconds()*1e3, name+"-p99-ms")
	}
	each("unlock", len(fleet), func(i int) error {
		s := fleet[i]
		_, _, err := s.hubs.Fetch(l.Context(), unlock.Request{
			Asker: s.asker, Spell: share.NewSpell(), Plea: wire.Plea{Ticket: s.ticket}, Patience: 5 * time.Second,
			Fits: func(got share.Share) bool { return got == s.share },
		})
		return err
	})
	each("evict", circles, func(i int) error {
		_, err := l.admin.Evictor.Evict(l.Context(), loadUser(i), "d3")
		return err
	})
}
