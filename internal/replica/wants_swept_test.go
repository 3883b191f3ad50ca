package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
)

// The laptop begins a fetch on the strength of old reports. One member refuses, and the other reports before it is asked.
func TestAFetchEndsWhenItsLastSourceReportsThatItLacksTheFile(t *testing.T) {
	w, n := newWorld(t, "laptop", "desktop", "server", "phone")
	laptop, desktop, server, phone := n[0], n[1], n[2], n[3]
	phone.put("note", random(100))
	w.run(time.Second)
	restoreDesktop, restoreServer := desktop.backUp(), server.backUp()
	laptop.SetMetered(true)
	w.run(time.Second)
	w.connectAll()
	phone.put("photo", random(200<<10))
	w.run(5 * time.Second)
	restoreDesktop()
	restoreServer()
	laptop.SetMetered(false)
	asked, other := w.connect(laptop, desktop), w.connect(laptop, server)
	asked.frozen, other.frozen = true, true
	w.run(2 * time.Second)
	pass := func(p *pipe, from int) {
		for frame := p.ends[from].Next(lane.Urgent, nil); frame != nil; frame = p.ends[from].Next(lane.Urgent, nil) {
			must.Get(0, p.ends[1-from].Receive(lane.Urgent, frame))
		}
	}
	for _, p := range []*pipe{asked, other} {
		for i := 0; p.ends[0].flow == nil || !p.ends[0].flow.compared; i++ {
			pass(p, i%2)
			if w.run(100 * time.Millisecond); i > 100 {
				t.Fatal("no flow begins")
			}
		}
		pass(p, 0)
	}
	laptop.mu.Do(laptop.wants.poke) // As any other content that arrives would.
	pass(asked, 0)
	if pass(asked, 0); len(laptop.wants.fetcher.Dots()) == 0 {
		t.Fatal("no fetch has begun")
	}
	asked.frozen = false
	w.run(time.Second)
	pass(other, 1)
	other.frozen = false
	w.run(time.Minute)
	if incoming := laptop.Status().Incoming; incoming > 0 {
		t.Errorf("%d are incoming, which no member has", incoming)
	}
}
