package pace_test

import (
	"sync"
	"testing"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/test/bubble"
)

func TestAWindowGrowsOnlyAsFarAsItsLinkKeepsUp(t *testing.T) {
	const trip = 300 * time.Millisecond
	for name, test := range map[string]struct {
		each        time.Duration // that a job has the link for
		least, most int
	}{
		"fast":   {0, 512, 512},
		"narrow": {10 * time.Millisecond, 64, 200},
		"slow":   {time.Second, 32, 32},
	} {
		bubble.Test(t, func(t *testing.T) {
			w := pace.Window{Least: 32, Most: 512, Prompt: time.Second}
			var mu sync.Mutex
			var running, most, done int
			free := time.Now()
			for range 3000 {
				w.Go(func() {
					mu.Lock()
					running++
					most, free = max(most, running), time.Now().Add(max(time.Until(free), 0)+test.each)
					wait := time.Until(free) + trip
					mu.Unlock()
					time.Sleep(wait)
					mu.Lock()
					defer mu.Unlock()
					running, done = running-1, done+1
				})
			}
			if w.Wait(); most < test.least || most > test.most || done != 3000 {
				t.Errorf("a %s link has had %d jobs at once, and %d in all", name, most, done)
			}
		})
	}
}
