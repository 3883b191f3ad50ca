package device

import (
	"testing"
	"time"

	"lockbox/test/bubble"
)

func TestLockThatIsAboutToBeDroppedIsAwaited(t *testing.T) {
	cfg := Config{Home: t.TempDir()}
	bubble.Test(t, func(t *testing.T) {
		first, err := lockHome(cfg)
		if err != nil {
			t.Fatal(err)
		}
		defer time.AfterFunc(100*time.Millisecond, first.unlock).Stop()
		second, err := lockHome(cfg)
		if err != nil {
			t.Fatal(err)
		}
		second.unlock()
	})
}
