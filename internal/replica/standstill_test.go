package replica

import (
	"testing"
	"time"

	"lockbox/internal/rules/contact"
)

// standStill lets time pass in which a device does nothing, and then in which it runs for a moment.
func (w *world) standStill(d time.Duration) {
	w.now = w.now.Add(d)
	w.settle()
}

func TestAStartDoesNotTakeItsOwnStandstillForSilence(t *testing.T) {
	for name, gaps := range map[string][]time.Duration{
		"paused":  {6 * time.Second},
		"starved": {time.Second, time.Second, time.Second, time.Second, time.Second, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newTown(t, "a", "author")
			a, author := n[0], n[1]
			w.visit(author, func() { author.write("f0") })
			a.reboot()
			a.WatchForStandstills()
			for _, gap := range gaps {
				w.standStill(gap)
			}
			w.now = w.now.Add(time.Second)
			a.DialsSettled()
			a.DepotUnreachable()
			if a.readyNow() == nil {
				t.Fatal("it answers from its old folder")
			}
			w.dial(a)
			w.stepUntil(func() bool { return a.readyNow() == nil })
			a.wantFile("f", []byte("f0"))
		})
	}
}

func TestAStarvedStartWithNoNetworkEnds(t *testing.T) {
	w, n := newTown(t, "a", "b")
	n[0].reboot()
	n[0].WatchForStandstills()
	for range 60 {
		w.standStill(time.Second)
	}
	if err := n[0].readyNow(); err != nil {
		t.Error(err)
	}
}

func TestAStandstillDoesNotUseUpTheTimeToAskTheMembers(t *testing.T) {
	w, n := newWorld(t, "a", "thief", "c")
	a := n[0]
	for _, d := range n {
		w.isolate(d)
	}
	w.run(time.Minute)
	w.dialsHang = true
	a.WatchForStandstills()
	p := w.connect(a, n[1])
	w.settle()
	w.standStill(contact.AnswerTime + time.Second)
	if p.ends[0].cleared {
		t.Fatal("file data may pass, though the other member has had no time to answer")
	}
	w.run(contact.AnswerTime)
	if !p.ends[0].cleared {
		t.Error("the wait does not end")
	}
}

func TestAStartWaitsForTheDepotOfAHubThatHasAnswered(t *testing.T) {
	for name, end := range map[string]func(*town, *node){
		"it answers":       func(w *town, a *node) { w.dial(a) },
		"all have refused": func(_ *town, a *node) { a.DepotUnreachable() },
		"it never does":    func(w *town, _ *node) { w.run(slowDepotTime) },
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newTown(t, "a", "author")
			a := n[0]
			a.reboot()
			a.HubAnswered(true)
			w.run(4 * depotDialTime)
			if a.readyNow() == nil {
				t.Fatal("it answers from its old folder")
			}
			end(w, a)
			w.run(time.Second)
			if err := a.readyNow(); err != nil {
				t.Error(err)
			}
		})
	}
}
