package replica

import (
	"crypto/rand"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/folder"
)

func TestAStrikeOnDiskThatItsAuthorDidNotSignHidesNothing(t *testing.T) {
	for _, keepIndex := range []bool{false, true} {
		w, n := newWorld(t, "a", "b", "other")
		a, b := n[0], n[1]
		saved := a.stored(a.put("f", []byte("kept"))).Header
		w.step()

		x := new(arrival)
		x.Received, x.Firm = true, true
		h := &x.Header
		h.Author, h.Seq, h.Strike, h.Replaces = b.self, 1, true, []causal.Ref{saved.Ref()}
		e := []envelope.Envelope{must.Get(envelope.Seal(a.cfg.Circle, h, nil, content.Key{}, rand.Reader))}
		envelope.Sign(n[2].cfg.Sign, []folder.VersionID{h.ID}, e)
		x.Envelope, h.Chain = e[0], causal.ChainOf(h.Author, h.Nonce)
		a.mu.Do(func() { must.Get(a.archive.store([]*arrival{x})) })

		r := a.afterAKill(keepIndex)
		if r.archive.log.Frontier.Has(h.Dot) || len(must.Get(r.archive.tree.List(""))) != 1 {
			t.Errorf("the strike was taken:\n%s", Describe(r))
		}
		must.Get(0, r.Close())
	}
}
