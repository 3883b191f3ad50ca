//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// forcePhrase gives a device some phrases, and returns the new one.
func forcePhrase(n *node, given string) string {
	var change api.MembershipChange
	n.UsePhrase(given)
	n.JSON(&change, "phrase", "--yes")
	n.UsePhrase(change.Phrase)
	return change.Phrase
}

func TestPhrasesThatRacedWorkTogether(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	d := w.Circle("a", "b", "lost")
	a, b, first := d[0], d[1], d[0].Phrase
	w.Settle(d...)
	d[2].Stop()
	var onA, onB string
	apart(w, a, b, func() { onA = forcePhrase(a, first) }, func() { onB = forcePhrase(b, first) })
	all := onB + "\n" + first + " " + onA
	a.UsePhrase(first + " " + onA)
	wantFailure(t, a.Try(nil, "phrase", "--yes"), 1, "3 in all")

	b.Stop()
	must(t, os.Remove(filepath.Join(b.Home, "contacts")))
	b.Up()
	w.Settle(a, b)
	b.UsePhrase(all)
	wantFailure(t, b.Try(nil, "phrase", "--yes"), 1, "lost may run lockbox 0.2.1")

	forcePhrase(a, all)
	a.Run("evict", "lost", "--yes")
	b.Await("has heard", func(s api.Status) bool { return len(s.Members) == 2 })
}

func TestAPhraseThatCrossedAnEvictionWorksWithTheOldOne(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	d := w.Circle("laptop", "b", "desktop")
	laptop, b, desktop, first := d[0], d[1], d[2], d[0].Phrase
	w.Settle(d...)
	desktop.Stop()
	second := forcePhrase(laptop, first)
	w.Settle(laptop, b)
	laptop.Stop()
	b.Stop()
	desktop.Up()
	desktop.UsePhrase(first)
	desktop.Run("evict", "laptop", "--yes")
	b.Up()
	w.Settle(b, desktop)

	forcePhrase(b, first+" "+second)
	replacement := w.Node("replacement")
	replacement.Join(b)
	replacement.Up()
	w.Settle(b, desktop, replacement)
}
