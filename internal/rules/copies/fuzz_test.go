package copies

import (
	"bytes"
	"testing"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
)

func FuzzBook(f *testing.F) {
	frontier := causal.SetOfSpans(causal.Span{From: 1, To: 9})
	saved := Book{Peers: []*Report{{Headers: causal.SetOfSpans(causal.Span{From: 1, To: 12}), Content: causal.SetOfSpans(causal.Span{From: 2, To: 3})}}}
	f.Add(saved.Append(nil, frontier))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Book
		r := compact.NewReader(data)
		if first.Load(r, frontier); !r.OK() {
			return
		}
		encoded := first.Append(nil, frontier)
		if second.Load(compact.NewReader(encoded), frontier); !bytes.Equal(second.Append(nil, frontier), encoded) {
			t.Errorf("%x changed when it was saved and loaded", data)
		}
	})
}
