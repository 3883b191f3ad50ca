package fence

import (
	"crypto/rand"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
)

var (
	now  = time.Unix(1e9, 0)
	file = causal.SetOf(causal.Dot{Seq: 1})
)

// asked returns a fence that has asked two holders about file.
func asked(t *testing.T) (*Fence, []*Peer) {
	n := new(Fence)
	peers := []*Peer{{Report: &copies.Report{Content: file}}, {Report: &copies.Report{Content: file}}}
	if !n.Raise(file, now) || !n.Ask(peers[0]) || !n.Ask(peers[1]) || n.Ask(&Peer{Report: new(copies.Report)}) {
		t.Fatal("exactly the holders are to be asked")
	}
	return n, peers
}

func answer(number uint64, dots causal.Set) *protocol.Data {
	return &protocol.Data{Answer: &protocol.Copies{Number: number, Versions: dots}}
}

func TestOnlyTwoFreshYesesGrantADrop(t *testing.T) {
	n, peers := asked(t)
	if len(Vouched(file, peers)) == 0 || len(Vouched(file, peers[:1]))+len(n.Granted(peers, now)) > 0 {
		t.Fatal("two reports are reason to ask, and no more")
	}
	peers[0].Take(answer(1, file))
	if peers[1].Take(answer(2, file)) || len(n.Granted(peers, now)) > 0 {
		t.Fatal("granted on one yes, and the answer to another question")
	} else if n.Lower(peers, nil, now, rand.Reader); len(n.Leaving()) == 0 {
		t.Fatal("gave up while an answer could come")
	}
	peers[1].Take(answer(1, file))
	granted := n.Granted(peers, now)
	if n.Forget(file.First()); len(granted) == 0 || len(n.Lower(peers, granted, now, rand.Reader)) > 0 || !n.Raise(file, now) {
		t.Fatal("two yeses are to grant the drop, with no retreat")
	} else if len(n.Granted(peers, now)) > 0 {
		t.Error("the yeses count for the next question too")
	}
}

func TestARefusalOrSilenceKeepsTheCopyAndIsFollowedByARetreat(t *testing.T) {
	for _, silent := range []bool{false, true} {
		n, peers := asked(t)
		peers[0].Take(answer(1, file))
		at := now.Add(AnswerTime)
		if !silent {
			peers[1].Take(answer(1, nil))
			at = now
		}
		if kept := n.Lower(peers, n.Granted(peers, at), at, rand.Reader); len(kept) == 0 || n.Refusals() != 1 {
			t.Errorf("silent %t: kept %v", silent, kept)
		} else if n.Raise(file, at) || !n.Raise(file, at.Add(retreatTime)) {
			t.Errorf("silent %t: the retreat lasts %v", silent, n.Until().Sub(at))
		}
	}
}

func TestACopyThatHasBegunToLeaveIsNotVouchedFor(t *testing.T) {
	for _, held := range []causal.Set{file, nil} {
		var p Peer
		p.Take(&protocol.Data{Question: &protocol.Copies{Number: 1, Versions: file}})
		p.Answer(func(asked causal.Set) causal.Set { return asked })
		frame := must.Get(protocol.Parse(p.Append(protocol.BeginData(nil, circle.Epoch{}), held)))
		if got := frame.Data.Answer.Versions; got.Len() != held.Len() {
			t.Errorf("holding %v, it says yes to %v", held, got)
		}
	}
}
