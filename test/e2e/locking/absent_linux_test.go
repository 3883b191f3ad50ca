package locking

import (
	"strings"
	"testing"
)

func TestCommandsNameTheHubThatTheyLack(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 3)
	o.laptop.Run("lock")
	o.evict()
	o.awaitPieces(0)
	refuses(t, o.laptop, "admin release", "unlock")
	o.stop(o.Hubs[0])
	for _, command := range [][]string{{"refill"}, {"release", "ana", "laptop", "--yes"}, {"hubs", "add", o.Node("added").Addr}} {
		if r := o.Admin.Try(nil, append([]string{"admin"}, command...)...); r.Status != 3 || !strings.Contains(r.Stderr, o.Hubs[0].Addr) {
			t.Errorf("%s gives %+v", command[0], r)
		}
	}
}
