package copies

import (
	"crypto/ed25519"
	"testing"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

func TestAStatementAnswersOnlyItsQuery(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	held, blocked, lacked := causal.Dot{Seq: 1}, causal.Dot{Seq: 2}, causal.Dot{Seq: 3}
	book := Book{Content: causal.SetOf(held, blocked), Blocked: causal.SetOf(blocked)}
	q, epoch := NewQuery(circle.DeviceID{1}, Nonce{1}, causal.SetOf(held, blocked, lacked)), circle.Epoch{1}
	s := book.State(q, epoch, key)
	if !s.Answers(q, epoch) || s.Held.Versions.Len() != 1 || !s.Held.Versions.Has(held) {
		t.Fatalf("the answer is %+v", s)
	}
	enlarged := s
	enlarged.Held.Versions = q.Versions
	for name, counts := range map[string]bool{
		"a later nonce": s.Answers(NewQuery(q.Asker, Nonce{2}, q.Versions), epoch),
		"another asker": s.Answers(NewQuery(circle.DeviceID{2}, q.Nonce, q.Versions), epoch),
		"another epoch": s.Answers(q, circle.Epoch{2}),
		"added copies":  enlarged.Answers(q, epoch),
	} {
		if counts {
			t.Errorf("it counts with %s", name)
		}
	}
}
