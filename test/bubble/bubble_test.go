package bubble

import (
	"sync"
	"testing"
	"time"
)

// Under the race detector, this crashes in a plain synctest.Test.
func TestManyGoroutinesFindTheirTimersDue(t *testing.T) {
	Test(t, func(t *testing.T) {
		start := time.Now()
		var all sync.WaitGroup
		for range 16 {
			all.Go(func() {
				for range 5000 {
					<-time.After(0)
				}
				time.Sleep(time.Hour)
			})
		}
		all.Wait()
		if took := time.Since(start); took != time.Hour {
			t.Errorf("the fake clock moved by %v", took)
		}
	})
}
