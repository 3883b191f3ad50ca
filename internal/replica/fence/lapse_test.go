package fence

import "testing"

func TestAYesLapses(t *testing.T) {
	n, peers := asked(t)
	peers[0].Take(answer(1, file))
	peers[1].Take(answer(1, file))
	if len(n.Granted(peers, now)) == 0 {
		t.Fatal("two yeses grant nothing")
	} else if len(n.Granted(peers, now.Add(AnswerTime))) > 0 {
		t.Error("they count after a sleep")
	}
	if peers[0].Report.Content = nil; len(n.Granted(peers, now)) > 0 {
		t.Error("one counts after its peer has said that the copy is gone")
	}
}
