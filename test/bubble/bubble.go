// Package bubble runs tests on a fake clock.
package bubble

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

// Test is synctest.Test, made safe under the race detector.
//
// Go 1.26 runs all of a bubble's timers in one race context, from whichever threads
// find them due. Two at once corrupt it, and the process dies inside the detector
// (go.dev/issue/78156). So while any bubble runs, there is one processor. The detector
// goes by the order of events, and needs no two to be simultaneous.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if raceDetector {
		count(+1)
		defer count(-1)
	}
	synctest.Test(t, test)
}

var (
	mu         sync.Mutex
	running    int
	processors int // before the first of them began
)

func count(change int) {
	mu.Lock()
	defer mu.Unlock()
	if running == 0 {
		processors = runtime.GOMAXPROCS(1)
	}
	if running += change; running == 0 {
		runtime.GOMAXPROCS(processors)
	}
}
