package replica

import (
	"testing"
	"time"
)

func TestAMeteredSyncCallsNoFileLostWhoseSuccessorAMemberHas(t *testing.T) {
	w, n := newWorld(t, "author", "phone")
	author, phone, data := n[0], n[1], random(3<<20)
	phone.SetMetered(true)
	w.settle()
	w.connect(author, phone)
	w.run(time.Second)
	first := author.put("f", random(3<<20))
	w.run(time.Second)
	author.put("f", data)
	w.run(time.Second)
	author.mu.Do(func() {
		author.historian.expire(author.archive.tree.Get(first.last))
		author.collector.Demand()
	})
	w.run(time.Minute)
	phone.wantSync(nil)
	phone.wantFile("f", data)
}
