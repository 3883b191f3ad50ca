package mesh

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestSessionThatCarriesOnlySmallPacketsIsReplaced(t *testing.T) {
	for sender := range 2 {
		inWorld(t, 2, func(w *world, d []*node) {
			var narrow atomic.Bool
			w.addUDP(2*oneWay, func(data []byte) bool { return len(data) < 1000 || !narrow.Load() })
			startAll(w, d)
			time.Sleep(time.Minute)
			if !d[0].mesh.Peers()[0].QUIC {
				t.Fatal("the session did not begin on QUIC")
			}
			narrow.Store(true)
			news := strings.Repeat("a long record ", 500)
			d[sender].say(news)
			w.within(2*time.Second, "the news has crossed", func() bool { return d[1-sender].heard(d[sender]) == news })
		})
	}
}
