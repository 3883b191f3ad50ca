package hubs

import (
	"testing"

	"lockbox/test/proctest"
)

func TestANewcomerJoinsThroughAPersonalHub(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	laptop, desktop, hub := w.Circle("laptop")[0], w.Node("desktop"), w.Node("hub")
	laptop.Save("note", "hello")
	laptop.Run("adopt", hub.RunPersonalHub())
	w.Partition([]*proctest.Node{laptop}, []*proctest.Node{desktop})
	desktop.Join(laptop)
	desktop.Up()
	desktop.Await("has the hub from its invite", onHub(hub))
	w.Settle(laptop, desktop)
	if got := desktop.Cat("note"); got != "hello" {
		t.Errorf("got %q", got)
	}
}
