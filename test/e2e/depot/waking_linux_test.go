package depot

import (
	"os"
	"testing"
	"time"

	"lockbox/internal/front/api"
)

// longSleep is more than a device can miss without knowing that it has slept.
const longSleep = 9 * time.Second

func TestReadersThatComeAsADeviceWakesGetWhatItHasMissed(t *testing.T) {
	h := newHome(t)
	h.laptop.Deposit("note", "old")
	h.desktop.Up("--mount", h.Path("mount"))
	defer h.desktop.Stop()
	h.Settle(h.laptop, h.desktop)
	fromMount := func(name string) string {
		data, err := os.ReadFile(h.Path("mount/" + name))
		if err != nil {
			return err.Error()
		}
		return string(data)
	}
	h.desktop.Await("shows the note", func(api.Status) bool { return fromMount("note") == "old" })

	h.desktop.Pause()
	defer h.desktop.Unfreeze()
	h.laptop.Deposit("note", "new")
	h.laptop.Deposit("added", "new")
	h.laptop.Stop()
	readers := []func() string{
		func() string { return fromMount("note") },
		func() string { return fromMount("added") },
		func() string { return h.desktop.Try(nil, "cat", "note").Stdout },
	}
	answers := make(chan string, len(readers))
	time.Sleep(longSleep - time.Second)
	for _, read := range readers {
		go func() { answers <- read() }()
	}
	time.Sleep(time.Second)
	h.desktop.Resume()
	for range readers {
		if got := <-answers; got != "new" {
			t.Errorf("a reader got %q", got)
		}
	}
}
