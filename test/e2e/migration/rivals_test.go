//go:build linux

package migration

import (
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestNoMemberOfAnEarlierReleaseMeetsRivalPhrases(t *testing.T) {
	if *format3 == "" {
		t.Skip("it needs -format3")
	}
	t.Parallel()
	w := proctest.New(t)
	d := w.Circle("a", "b")
	a, b, first := d[0], d[1], d[0].Phrase
	member, held, newcomer := w.Node("member"), w.Node("held"), w.Node("newcomer")
	member.Program, held.Program, newcomer.Program = *format3, *format3, *format3
	rephrase := func(n *node, given string) string {
		var change api.MembershipChange
		n.UsePhrase(given)
		n.JSON(&change, "phrase", "--yes")
		n.UsePhrase(change.Phrase)
		return change.Phrase
	}
	member.Join(a)
	b.Await("knows the member", func(s api.Status) bool { return len(s.Members) == 3 })
	b.Stop()
	all := first + " " + rephrase(a, first)
	held.Join(a)
	a.Stop()
	b.Up()
	all += " " + rephrase(b, first)
	a.Up()
	w.Settle(a, b)

	epoch := a.Status().Epoch
	member.Up()
	member.Await("has met the others", func(s api.Status) bool { return s.Epoch == epoch })
	a.UsePhrase(all)
	if r := a.Try(nil, "phrase", "--yes"); r.Status == 0 || !strings.Contains(r.Stderr, "member may run Lockbox 0.2.1") {
		t.Fatalf("with an old member, phrase gives %+v", r)
	}
	member.Stop()
	member.Program = w.Binary
	member.Up()
	w.Settle(a, b, member)
	a.Run("sync", "--wait=all")
	rephrase(a, all)

	held.Up()
	held.Await("knows that it is out", func(s api.Status) bool { return s.State == "held" })
	var invite struct{ Code string }
	a.JSON(&invite, "invite")
	if r := newcomer.Try(nil, "join", invite.Code, "--name", "newcomer"); r.Status == 0 || len(a.Status().Members) != 3 {
		t.Errorf("an old newcomer has been admitted: %+v", r)
	}
}
