package replica

import (
	"context"
	"testing"
	"time"
)

func TestOneRecoveryTakesWorkThatAlternatesWithAMembers(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop", "spare")
	laptop, spare := n[0], n[2]
	var last []byte
	for turn := range 5 {
		author := n[turn%2]
		last = random(100)
		w.visit(author, func() { author.put("notes", last) })
	}
	w.remove(spare, laptop)
	w.visit(spare, func() {
		err := spare.during(func(ctx context.Context) error { _, err := spare.TakeLeft(ctx, laptop.self, time.Time{}); return err })
		if err != nil {
			t.Fatal(err)
		}
	})
	spare.wantFile("notes", last)
}
