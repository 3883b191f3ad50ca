package feed

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"lockbox/internal/base/table"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// newSource admits a version for each letter, on the chain that the letter names.
func newSource(chains string) Source {
	s := Source{Log: new(causal.Log), Tree: folder.NewTree(table.New(table.Config{}), folder.Hooks{}), Sent: new(causal.Set)}
	for i, c := range []byte(chains) {
		v := &folder.Version{Meta: folder.Meta{Kind: folder.File, File: folder.FileID{byte(i + 1)}}}
		v.ID, v.Dot = causal.ID{byte(i + 1)}, dot(c, s.Log.Frontier.Tip(causal.ChainID{c}).Seq+1)
		v.Name = fmt.Sprintf("%c%d", c, v.Seq)
		s.Log.Frontier.Put(causal.Tip{Dot: v.Dot})
		s.Tree.Add(v, true)
	}
	return s
}

func dot(chain byte, seq uint32) causal.Dot {
	return causal.Dot{Chain: causal.ChainID{chain}, Seq: seq}
}

func TestACheckpointComesWholeInItsParts(t *testing.T) {
	var e Feed
	k := new(causal.Checkpoint)
	e.QueueCheckpoint(k, true)
	if part, ok := e.Part(); !ok || !part.Last || !part.Proposal || !bytes.Equal(part.Bytes, k.Append(nil)) || e.Due() {
		t.Errorf("got %+v", part)
	}
}

func TestWhatAPullIsAnsweredWith(t *testing.T) {
	for name, c := range map[string]struct {
		reported, missing, wanted, pushedMeanwhile causal.Set
		want                                       string
	}{
		"all, in the order of admission": {want: "b1 a1 b2 a2 a3"},
		"not what the peer has":          {reported: causal.SetOf(dot('a', 1)), want: "b1 b2 a2 a3"},
		"unless it asks by name":         {reported: causal.SetOf(dot('a', 1)), wanted: causal.SetOf(dot('a', 1)), want: "b1 a1 b2 a2 a3"},
		"nothing beyond a gap":           {missing: causal.SetOf(dot('a', 2)), want: "b1 a1 b2"},
		"nor what has left meanwhile":    {pushedMeanwhile: causal.SetOf(dot('a', 1), dot('a', 2)), want: "b1 b2 a3"},
	} {
		var e Feed
		s := newSource("babaa")
		s.Reported, s.Missing = c.reported, c.missing
		e.Take(&protocol.Pull{Want: c.wanted}, s)
		if e.Plan(s) || !e.Load(s) || e.Finish() {
			t.Fatalf("%s: it is to have versions to send, and no checkpoint", name)
		}
		s.Sent.AddAll(c.pushedMeanwhile)
		var sent []string
		for e.More() {
			e.Next(s, func(v *folder.Version) { sent = append(sent, v.Name) })
		}
		if got := strings.Join(sent, " "); got != c.want || !e.Finish() || e.Due() {
			t.Errorf("%s: sent %s", name, got)
		}
	}
}
