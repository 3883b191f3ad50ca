package pull

import (
	"testing"
	"time"

	"lockbox/internal/rules/causal"
)

var start = time.Unix(1e9, 0)

func upTo(seq uint32) causal.Frontier { return causal.Frontier{{Dot: causal.Dot{Seq: seq}}} }

func (p *Peer) dueAt(now time.Time) bool {
	return p.Due(nil, nil, func(t time.Time) bool { return !now.Before(t) })
}

func TestHeadersThatAreStillComingAreNotPulledUntilTheGraceEnds(t *testing.T) {
	var p Peer
	p.NoteTips(upTo(1000), nil)
	if p.Trim(nil, nil, start); p.dueAt(start.Add(PushGrace-1)) || !p.dueAt(start.Add(PushGrace)) {
		t.Fatal("a lead that stands still is due after PushGrace")
	}
	now := start
	for seq := uint32(1); !p.dueAt(now); seq++ {
		now = now.Add(100 * time.Millisecond)
		p.Trim(upTo(seq), nil, now)
	}
	if now.Sub(start) != maxGrace {
		t.Errorf("a lead that shrinks is due after %v", now.Sub(start))
	}
	if p.Trim(upTo(1000), nil, now); p.dueAt(now.Add(time.Hour)) {
		t.Error("it pulls with nothing lacking")
	}
}

func TestAPeerThatCannotSupplyItsLeadIsAskedEverMoreRarely(t *testing.T) {
	p, now := Peer{Lead: upTo(5).Dots(), Goal: upTo(5).Dots()}, start
	if p.Trim(nil, nil, now); !p.dueAt(now) {
		t.Fatal("a goal is due at once")
	}
	for i, wait := 0, PushGrace; i < 10; i, wait = i+1, min(2*wait, maxBackoff) {
		again := p.Begin(nil, nil, now).Again
		if p.Answered(now); again != (i > 0) || p.dueAt(now.Add(wait-1)) || !p.dueAt(now.Add(wait)) {
			t.Fatalf("pull %d: again is %t, or the wait is not %v", i, again, wait)
		}
		now = now.Add(wait)
	}
	p.Begin(nil, nil, now)
	if p.Hasten(); !p.dueAt(now.Add(PushGrace)) {
		t.Error("someone is waiting, and the backoff stands")
	}
}

func TestACheckpointThatWasSentIsNotPulledAgain(t *testing.T) {
	ids := []causal.ID{{1}}
	p := Peer{Checkpoints: ids}
	if !p.dueAt(start) || p.HasCheckpoint(ids) {
		t.Error("only one that this device lacks is news")
	}
	if p.Seen = ids; p.dueAt(start) || len(p.Begin(nil, nil, start).Checkpoints) != 1 {
		t.Error("it asks for one that it has seen")
	}
}
