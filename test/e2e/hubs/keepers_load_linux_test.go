package hubs

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/rules/content"
	"lockbox/internal/rules/parcel"
	"lockbox/test/parceltest"
)

var keepersRate = flag.Int("keepers.rate", 800, "small deposits that BenchmarkKeepers makes each second")

// relayTime is longer than a keeper waits before it offers what it got from another.
const relayTime = 22 * time.Second

// BenchmarkKeepers measures what deposits cost all three keepers. It shares BenchmarkDepot's flags. Run it with -benchtime 1x.
func BenchmarkKeepers(b *testing.B) {
	b.Run("small", func(b *testing.B) { newDepotLoad(b, 3).smallCost() })
	b.Run("bulk", func(b *testing.B) { newDepotLoad(b, 3).bulkCost() })
}

// spent returns each keeper's seconds of CPU for a step.
func (l *depotLoad) spent(step func()) []float64 {
	seconds := make([]float64, l.keepers)
	for i := range seconds {
		seconds[i] = -l.cpuOf(i)
	}
	step()
	for i := range seconds {
		seconds[i] += l.cpuOf(i)
	}
	return seconds
}

// smallCost deposits as a device does: a chunk, a parcel, and then its own receipt.
func (l *depotLoad) smallCost() {
	total := int(float64(*keepersRate) * depotTime.Seconds())
	due, saves := make([][]time.Duration, len(l.circles)), make([][]parceltest.Save, len(l.circles))
	busy := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 40, uint64(len(l.circles)-1))
	for range total {
		circle := busy.Uint64()
		due[circle] = append(due[circle], rand.N(*depotTime))
	}
	var callers []*parceltest.Caller
	for i, devices := range l.circles {
		slices.Sort(due[i])
		callers = append(callers, l.call(0, devices[0], false))
		for range due[i] {
			saves[i] = append(saves[i], callers[i].NewSave(1, 4096))
		}
	}
	seconds := l.spent(func() {
		var work errgroup.Group
		start := time.Now()
		for i, c := range callers {
			work.Go(func() error {
				for n, s := range saves[i] {
					time.Sleep(due[i][n] - time.Since(start))
					c.Send(s.Content[0], s.Frames()[0])
					time.Sleep(2 * time.Millisecond)
					c.Release(s)
					if _, err := c.Answer(); err != nil {
						return err
					}
				}
				return nil
			})
		}
		l.check(work.Wait())
		l.report(float64(total)/time.Since(start).Seconds(), "deposits/s")
		files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", l.hubs[1].PID()))
		l.check(err)
		l.report(float64(len(files)), "second-keeper-files")
		for _, c := range callers {
			c.Close()
		}
		time.Sleep(relayTime)
	})
	l.hubs[0].Kill()
	for i, devices := range l.circles {
		devices[1].ShareLog(devices[0])
		c := l.call(1+i%2, devices[1], false)
		for _, s := range saves[i] {
			l.check(c.Collect(s))
		}
		c.Close()
	}
	ms := 1000 / float64(total)
	l.report(seconds[0]*ms, "first-keeper-cpu-ms")
	l.report((seconds[1]+seconds[2])/2*ms, "other-keeper-cpu-ms")
	l.report((seconds[0]+seconds[1]+seconds[2])*ms, "all-keepers-cpu-ms")
}

// bulkCost deposits one large file, and counts until every keeper lists it.
func (l *depotLoad) bulkCost() {
	const size = 60_000
	devices, data, ids := l.circles[0], parceltest.Random(size), []content.ChunkID{}
	devices[1].ShareLog(devices[0])
	c, others := l.call(0, devices[0], true), []*parceltest.Caller{l.call(1, devices[1], false), l.call(2, devices[1], false)}
	start := time.Now()
	seconds := l.spent(func() {
		for i := range *depotBulk * 1e6 / size {
			binary.BigEndian.PutUint64(data, uint64(i))
			ids = append(ids, content.HashChunk(data))
			c.Send(&parcel.Chunk{ID: ids[i], Data: data})
		}
		l.check(c.Deposit(parceltest.Save{Sealed: c.Seal(parcel.Contents{Body: data, Chunks: ids})}))
		for _, other := range others {
			l.world.Eventually("another keeper has the file", func() error {
				if listed, err := other.Listed(); err != nil || len(listed) == 0 {
					return fmt.Errorf("it lists nothing (%w)", err)
				}
				return nil
			})
		}
	})
	gigabytes := float64(*depotBulk) / 1000
	l.report(gigabytes/time.Since(start).Seconds(), "everywhere-GB/s")
	for _, other := range others {
		l.getChunks(other, ids)
	}
	l.report(2*gigabytes/(seconds[1]+seconds[2]), "other-keeper-GB/core-s")
	l.report(gigabytes/seconds[0], "first-keeper-GB/core-s")
}

// getChunks fetches some chunks, and checks each.
func (l *depotLoad) getChunks(c *parceltest.Caller, ids []content.ChunkID) {
	for step := range slices.Chunk(ids, parcel.MaxIDs) {
		c.Send(&parcel.Get{Chunks: step})
		for _, id := range step {
			f, err := c.Answer()
			if l.check(err); content.HashChunk(f.(*parcel.Chunk).Data) != id {
				l.Fatal("a chunk has come back wrong")
			}
		}
	}
}
