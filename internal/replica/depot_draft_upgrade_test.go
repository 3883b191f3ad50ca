package replica

import (
	"testing"
	"time"

	"lockbox/internal/rules/parcel"
)

// A keeper of 0.3.1 lists a draft as it does any parcel. Once that keeper is upgraded, the draft gives way there too.
func TestADraftIsNotCalledDepositedAtAKeeperThatListsNoMarks(t *testing.T) {
	for name, meanwhile := range map[string]func(*node){
		"in the same run":      func(*node) {},
		"after a restart":      func(n *node) { n.reboot() },
		"with a rebuilt index": func(n *node) { n.reboot(n.dropIndex) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDeck(t, false)
			d.line.hangUp()
			meanwhile(d.laptop)
			d.oldHub = true
			d.laptop.mu.Do(func() { d.laptop.depot.listing.Cursor = parcel.Cursor{} }) // Another keeper lists everything.
			l := d.dial(d.laptop)
			d.run(time.Second)
			if s := d.laptop.Status(); s.Deposited != 1 {
				t.Fatalf("%d files are deposited", s.Deposited)
			}
			l.hangUp() // The laptop is lost.

			d.oldHub = false
			d.depot.SetQuota(4 * deckSize)
			d.desktop.put("one", random(deckSize*2/3))
			d.desktop.put("two", random(deckSize*2/3))
			d.hasty = d.desktop
			d.visit(d.desktop)
			d.hasty = nil
			d.visit(d.desktop)
			d.desktop.wantFile("deck", d.data)
		})
	}
}
