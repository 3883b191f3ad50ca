package hub

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"testing"

	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// Each user has three devices. The rooms are empty, so this times the index alone.
func BenchmarkLocate(b *testing.B) {
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	for _, users := range []int{1000, 120_000} {
		b.Run(fmt.Sprint(users), func(b *testing.B) {
			l, rooms := newLocator(), make([]room, users)
			for i := range rooms {
				binary.BigEndian.PutUint32(rooms[i].id[:], uint32(i+1))
				rooms[i].current.Store(dossier.New(rooms[i].id))
			}
			before := heap()
			for i := range 6 * users {
				l.replace(&rooms[i/6], nil, []uint64{serialKey(fmt.Sprint("PF", i))})
			}
			size := heap() - before
			for i := 0; b.Loop(); i += 7919 {
				l.locate(&wire.Locate{Serial: fmt.Sprint("PF", i%(6*users))})
			}
			b.ReportMetric(size/1e6, "MB")
		})
	}
}
