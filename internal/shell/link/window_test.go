package link

import (
	"testing"
	"time"
)

// model sends for 30 s through one bottleneck whose delay may change, pausing
// after each batch of bytes until all have arrived. It returns the
// share of its capacity used and the longest queue, both over the last 20 s.
func model(rate float64, batch int64, rtt func(elapsed time.Duration) time.Duration) (used float64, queue time.Duration) {
	const settle, length = 10 * time.Second, 30 * time.Second
	type ack struct {
		at    time.Time
		total int64
	}
	var (
		w        window
		acks     []ack
		bytes    int
		batchEnd int64
	)
	start := time.Unix(1e9, 0)
	now, free := start, start
	for now.Sub(start) < length {
		if w.arrived == w.sent {
			batchEnd = w.sent + batch
		}
		for n := w.room(now); n > 0 && w.sent < batchEnd; n = w.room(now) {
			w.send(int64(n), now)
			if free.Before(now) {
				free = now
			}
			free = free.Add(time.Duration(float64(n) / rate * float64(time.Second)))
			acks = append(acks, ack{free.Add(rtt(now.Sub(start))), w.sent})
			if now.Sub(start) > settle {
				bytes += n
			}
		}
		if acks[0].at.After(now) {
			now = acks[0].at
		}
		if now.Sub(start) > settle {
			queue = max(queue, free.Sub(now))
		}
		w.ack(acks[0].total, acks[0].total, now)
		acks = acks[1:]
	}
	return float64(bytes) / rate / (length - settle).Seconds(), queue
}

func TestWindowFillsThePathWithoutQueueing(t *testing.T) {
	const ms, mbit = time.Millisecond, 1e6 / 8
	for _, c := range []struct {
		name          string
		rate          float64
		before, after time.Duration // the round trip, which changes at 5 s
		queue         time.Duration
	}{
		{"office", 100 * mbit, 30 * ms, 30 * ms, 45 * ms},
		{"LAN", 1000 * mbit, ms / 4, ms / 4, 3 * ms},
		{"far", 200 * mbit, 200 * ms, 200 * ms, 300 * ms},
		{"slow", 2 * mbit, 50 * ms, 50 * ms, 150 * ms},
		{"another's queue", 100 * mbit, 20 * ms, 120 * ms, 180 * ms},
		{"shorter route", 100 * mbit, 120 * ms, 20 * ms, 30 * ms},
	} {
		used, queue := model(c.rate, 1<<40, func(elapsed time.Duration) time.Duration {
			if elapsed < 5*time.Second {
				return c.before
			}
			return c.after
		})
		if t.Logf("%s: %.1f%% used, %v queued", c.name, 100*used, queue); used < 0.9 || queue > c.queue {
			t.Errorf("%s: want 90%% and at most %v", c.name, c.queue)
		}
	}
}

func TestWindowDoesNotGrowOnPauses(t *testing.T) {
	const rtt = 30 * time.Millisecond
	for batch := int64(1 << 20); batch <= 4<<20; batch += 256 << 10 {
		if _, queue := model(100e6/8, batch, func(time.Duration) time.Duration { return rtt }); queue > rtt {
			t.Errorf("batches of %d KiB queued for %v", batch>>10, queue)
		}
	}
}
