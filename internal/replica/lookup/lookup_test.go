package lookup

import (
	"fmt"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/base/table"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

func newTree(id byte) *folder.Tree {
	tree := folder.NewTree(table.New(table.Config{}), folder.Hooks{})
	v := &folder.Version{Meta: folder.Meta{Kind: folder.File, Name: "f", File: folder.FileID{1}}}
	v.ID, v.Seq = causal.ID{id}, 1
	tree.Add(v, true)
	return tree
}

func sent(p *Peer) *protocol.Data {
	return must.Get(protocol.Parse(p.Append(protocol.BeginData(nil, circle.Epoch{})))).Data
}

func TestAPeerConfirmsOnlyWhatItHasToo(t *testing.T) {
	ours := newTree(1)
	for name, c := range map[string]struct {
		path         string
		theirs       *folder.Tree
		filled, want bool
	}{
		"the same version":          {"f", newTree(1), true, true},
		"another":                   {"f", newTree(2), true, false},
		"nothing on both":           {"g", newTree(2), true, true},
		"nothing, while it refills": {"g", newTree(1), false, false},
	} {
		var a, b Peer
		at := Place{Path: c.path}
		if !a.Ask(at) || a.Ask(at) {
			t.Fatalf("%s: it is to ask once", name)
		}
		must.Get(0, b.Take(sent(&a), c.theirs, c.filled, nil))
		must.Get(0, a.Take(sent(&b), ours, true, nil))
		if digest, _ := Describe(ours, at); (a.Found(at) == digest) != c.want {
			t.Errorf("%s: confirmed is %t", name, !c.want)
		}
	}
}

func TestUnansweredQuestionsAreBoundedAtBothEnds(t *testing.T) {
	var a, b Peer
	for i := range 2 * maxUnanswered {
		a.Ask(Place{Path: fmt.Sprint(i)})
	}
	if d := sent(&a); len(d.Lookups) != maxUnanswered || b.Take(d, nil, false, nil) != nil || b.Take(d, nil, false, nil) == nil {
		t.Errorf("it asks %d questions, or is allowed more", len(d.Lookups))
	}
}
