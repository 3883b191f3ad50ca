package hubs

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/parcel"
	"lockbox/test/hubtest"
	"lockbox/test/parceltest"
)

var (
	depotCircles = flag.Int("depot.circles", 1000, "circles that deposit in BenchmarkDepot")
	depotRate    = flag.Int("depot.rate", 5000, "small deposits that it makes each second")
	depotTime    = flag.Duration("depot.time", 10*time.Second, "for how long")
	depotBulk    = flag.Int("depot.bulk", 2000, "megabytes that one circle deposits in bulk")
	depotMbit    = flag.Int("depot.mbit", 100_000, "its uplink")
)

// depotLoad sends all deposits to the first of three hubs.
type depotLoad struct {
	*hubLoad
	keepers int
	evicted int
}

// BenchmarkDepot measures a depot against its goals, alone and with two keepers to pass to. Run it with -benchtime 1x.
func BenchmarkDepot(b *testing.B) {
	for _, keepers := range []int{1, 3} {
		b.Run(fmt.Sprint("small/keepers=", keepers), func(b *testing.B) { newDepotLoad(b, keepers).small() })
		b.Run(fmt.Sprint("bulk/keepers=", keepers), func(b *testing.B) { newDepotLoad(b, keepers).bulk() })
	}
}

func newDepotLoad(b *testing.B, keepers int) *depotLoad {
	l := &depotLoad{hubLoad: newHubLoad(b), keepers: keepers}
	for _, hub := range l.hubs[keepers:] {
		hub.Stop()
		hub.Up("--depot", "off")
	}
	l.found(*depotCircles)
	return l
}

func (l *depotLoad) call(hub int, d *hubtest.Device, bulk bool) *parceltest.Caller {
	c, err := callDepot(l, l.hubs[hub], d, bulk)
	l.check(err)
	l.Cleanup(c.Close)
	c.Save() // The first costs public-key work.
	_, err = c.Listed()
	l.check(err)
	return c
}

func (l *depotLoad) reportWaits(name string, waits []time.Duration) {
	slices.Sort(waits)
	l.report(waits[len(waits)/2].Seconds()*1000, name+"-p50-ms")
	l.report(waits[len(waits)*99/100].Seconds()*1000, name+"-p99-ms")
}

// small deposits 4 KiB saves on a schedule, a few circles far more than the rest, and times
// each from when it was due. It then collects them all from the last keeper.
func (l *depotLoad) small() {
	total := int(float64(*depotRate) * depotTime.Seconds())
	due, saves := make([][]time.Duration, len(l.circles)), make([][]parceltest.Save, len(l.circles))
	busy := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 40, uint64(len(l.circles)-1))
	for i := range total {
		circle := busy.Uint64()
		due[circle] = append(due[circle], *depotTime*time.Duration(i)/time.Duration(total))
	}
	var callers []*parceltest.Caller
	for i, devices := range l.circles {
		callers = append(callers, l.call(0, devices[0], false))
		for range due[i] {
			saves[i] = append(saves[i], callers[i].NewSave(1, 4096))
		}
	}
	var work errgroup.Group
	start, waits := time.Now(), make([][]time.Duration, len(callers))
	l.timed("deposit", func() {
		for i, c := range callers {
			work.Go(func() error {
				for n, s := range saves[i] {
					time.Sleep(due[i][n] - time.Since(start))
					c.Send(s.Content[0], s.Frames()[0])
				}
				return nil
			})
			work.Go(func() error {
				for _, at := range due[i] {
					if _, err := c.Answer(); err != nil {
						return err
					}
					waits[i] = append(waits[i], time.Since(start)-at)
				}
				return nil
			})
		}
		l.check(work.Wait())
	})
	l.report(float64(total)/time.Since(start).Seconds(), "deposits/s")
	l.reportWaits("deposit", slices.Concat(waits...))
	l.reportMemory("deposit")
	time.Sleep(time.Second) // The other keepers must have everything by then.
	work.SetLimit(8)
	for i, devices := range l.circles {
		devices[1].ShareLog(devices[0])
		c := l.call(l.keepers-1, devices[1], false)
		work.Go(func() (err error) {
			for _, s := range saves[i] {
				err = errors.Join(err, c.Collect(s))
			}
			return err
		})
	}
	l.check(work.Wait())
}

// bulk has one circle deposit a huge file, while others save and evict.
func (l *depotLoad) bulk() {
	l.pinned.Store(true)
	for _, devices := range l.circles[2:] {
		devices[0].Start(l.Context(), l)
		l.Cleanup(devices[0].Stop)
		l.awaitDevices(devices[:1], (*hubtest.Device).Connected)
	}
	const size = 60_000
	c, data, ids := l.call(0, l.circles[0][0], true), parceltest.Random(size), []content.ChunkID{}
	l.meanwhile("idle", func() { time.Sleep(5 * time.Second) })
	l.meanwhile("bulk", func() {
		l.moves("in", func() {
			start := time.Now()
			for i := range *depotBulk * 1e6 / size {
				time.Sleep(time.Duration(i*size*8 / *depotMbit)*time.Microsecond - time.Since(start))
				binary.BigEndian.PutUint64(data, uint64(i))
				ids = append(ids, content.HashChunk(data))
				c.Send(&parcel.Chunk{ID: ids[i], Data: data})
			}
			l.check(c.Deposit(parceltest.Save{Sealed: c.Seal(parcel.Contents{Body: data, Chunks: ids})}))
		})
	})
	l.moves("out", func() { l.getChunks(c, ids) })
	l.reportMemory("bulk")
}

func (l *depotLoad) moves(way string, step func()) {
	start, cpu, gigabits := time.Now(), l.cpu(), float64(*depotBulk)*8/1000
	step()
	l.report(gigabits/time.Since(start).Seconds(), way+"-Gbit/s")
	l.report(gigabits/(l.cpu()-cpu), way+"-Gbit/core-s")
}

// meanwhile times another circle's saves, and evictions until a member has seen them, during a step.
func (l *depotLoad) meanwhile(name string, step func()) {
	c := l.call(0, l.circles[1][0], false)
	probes := map[string]func() error{
		"save": func() error { return c.Deposit(c.NewSave(1, 4096)) },
		"evict": func() error {
			l.evicted++
			devices := l.circles[1+l.evicted]
			_, err := l.admin.Evictor.Evict(l.Context(), loadUser(1+l.evicted), "d3")
			for err == nil && devices[0].Log().Live(devices[3].ID) {
				time.Sleep(100 * time.Microsecond)
			}
			return err
		},
	}
	ctx, stop := context.WithCancel(l.Context())
	var running sync.WaitGroup
	var reporting sync.Mutex
	reporting.Lock()
	for kind, probe := range probes {
		running.Go(func() {
			var waits []time.Duration
			for pace.Sleep(ctx, 10*time.Millisecond) && (kind == "save" || len(waits) < len(l.circles)/2-1) {
				start := time.Now()
				if err := probe(); err != nil {
					l.Error(err)
				}
				waits = append(waits, time.Since(start))
			}
			reporting.Lock()
			defer reporting.Unlock()
			l.reportWaits(name+"-"+kind, waits)
		})
	}
	defer func() { stop(); reporting.Unlock(); running.Wait() }()
	step()
}
