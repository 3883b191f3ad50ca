package web

import (
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func underWay(p *api.Progress, size int64) bool {
	return p != nil && p.Bytes == size && p.Done > 0 && p.Done < size && p.SecondsLeft > 0
}

func TestALongTransferShowsItsShareAndTheTimeLeft(t *testing.T) {
	t.Parallel()
	const size = 64 << 20
	for name, direct := range map[string]bool{"to a peer": true, "to the depot": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := proctest.New(t)
			var laptop, desktop *proctest.Node
			if direct {
				both := w.Circle("laptop", "desktop")
				laptop, desktop = both[0], both[1]
			} else {
				laptop, _ = onAHub(w, "desktop")
			}
			laptop.Run("limit", "--upload", "200kB")
			laptop.Save("film", proctest.Random(size))
			laptop.Await("is under way", func(s api.Status) bool { return underWay(s.Sending, size) && !s.WaitingSince.IsZero() })
			if direct {
				desktop.Await("is under way", func(s api.Status) bool { return underWay(s.Fetching, size) })
			}
			if out := laptop.Run("status"); !strings.Contains(out, "% of 67.1 MB") {
				t.Errorf("status says:\n%s", out)
			}
			b := browse(t, w, serve(t, laptop, "ui"))
			b.sees("% of 67.1 MB, about")
			laptop.Run("limit", "--upload", "0")
			laptop.Await("is done", func(s api.Status) bool { return s.Sending == nil && s.Safe && s.WaitingSince.IsZero() })
			b.until(`document.querySelectorAll("progress").length + " bars"`, "0 bars")
		})
	}
}
