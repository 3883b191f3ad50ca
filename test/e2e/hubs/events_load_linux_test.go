package hubs

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/hub/wal"
	"lockbox/internal/rules/event"
	"lockbox/internal/rules/org"
)

var backlog = flag.Int("hub.events", 1_900_000, "events that BenchmarkBacklog reads; a fifth are joins, and the rest unlocks")

// BenchmarkBacklog writes a large fleet's events into the records of stopped hubs, and
// reads them through the running ones. Run it with -benchtime 1x.
func BenchmarkBacklog(b *testing.B) {
	l := newHubLoad(b)
	l.writeBacklog()
	var heap uint64
	told, cursor := 0, ""
	read := func() (more bool) {
		page, err := l.admin.Feed.Events(l.Context(), cursor, admin.MaxEvents)
		l.check(err)
		cursor = page.Cursor
		told += len(slices.DeleteFunc(page.Events, func(e admin.Event) bool { return e.User == "" }))
		return page.More || page.Absent != nil
	}
	l.timed("backlog", func() {
		for stats := new(runtime.MemStats); read(); heap = max(heap, stats.HeapInuse) {
			runtime.ReadMemStats(stats)
		}
	})
	if told != *backlog {
		l.Fatalf("%d events were told, of %d", told, *backlog)
	}
	l.timed("idle-poll", func() { read() })
	l.report(float64(heap>>20), "reader-heap-MiB")
	file, err := os.Stat(filepath.Join(l.adminConfig().Home, "events.db"))
	l.check(err)
	l.report(float64(file.Size()>>20), "reader-file-MiB")
	l.reportMemory("hub")
}

func (l *hubLoad) writeBacklog() {
	var rings []*wal.Ring
	for _, hub := range l.hubs {
		hub.Stop()
		ring, _, err := wal.OpenRing(disk.Dir(filepath.Join(hub.Home, "events")), 256<<20)
		l.check(err)
		rings = append(rings, ring)
	}
	devices, began := *backlog/5, time.Now().Add(-5*24*time.Hour)
	busy := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1000, uint64(devices-1))
	for i := range *backlog {
		e, device := event.Event{ID: event.IDOf(i), Source: event.FromLog, Action: "join"}, i
		if i >= devices {
			e.Source, e.Action, device = event.FromHub, "unlock", int(busy.Uint64())
		}
		key, at := sha256.Sum256(fmt.Append(nil, device)), began.Add(24*time.Hour/time.Duration(devices)*time.Duration(i))
		e.User, e.Device, e.Key, e.Time = loadUser(device*6/19), fmt.Sprint("laptop", device%4), key[:], at.Unix()
		e.Actor = e.Whom()
		for n, ring := range rings {
			if e.Heard = at.UnixMilli() + rand.Int64N(100); e.Action == "join" || n != device%3 {
				entry, _ := cbor.Marshal(e) // Its types all encode.
				ring.Append(entry)
			}
			if i%10_000 == 0 {
				l.check(ring.Sync())
			}
		}
	}
	for i, hub := range l.hubs {
		l.check(rings[i].Close())
		hub.Up()
	}
	l.awaitCircles(0)
}

// BenchmarkFleetEvents founds real circles, and reads their events and counts, before
// and after a hub has lost its disk. Run it with -benchtime 1x.
func BenchmarkFleetEvents(b *testing.B) {
	l := newHubLoad(b)
	l.found(*loadCircles)
	devices, cursor := len(slices.Concat(l.circles...)), ""
	l.circles = nil
	l.check(l.admin.Locking.SetPolicy(l.Context(), org.UnlockHub))
	read := func(name string, enrolments, joins int) {
		actions := map[string]int{}
		l.timed(name, func() {
			for more := true; more; {
				page, err := l.admin.Feed.Events(l.Context(), cursor, admin.MaxEvents)
				l.check(err)
				for _, e := range page.Events {
					actions[e.Action]++
				}
				cursor, more = page.Cursor, page.More || page.Absent != nil
			}
		})
		if actions["user.enrol"] != enrolments || actions["join"] != joins || (actions[event.Gap] > 0) != (joins == 0) {
			l.Fatalf("the feed has %v", actions)
		}
	}
	read("first-read", *loadCircles, devices)
	for _, name := range []string{"first-count", "count"} {
		l.timed(name, func() {
			counts, err := l.admin.Fleet.Alerts(l.Context())
			if l.check(err); counts.Devices != devices || counts.Unsealed != devices {
				l.Fatalf("the counts are %+v", counts)
			}
		})
	}
	l.reportMemory("hub")
	l.hubs[0].Kill()
	l.check(os.RemoveAll(l.hubs[0].Home))
	l.hubs[0].Up()
	l.timed("refill", func() { l.awaitCircles(*loadCircles) })
	read("read-after-refill", 0, 0)
}
