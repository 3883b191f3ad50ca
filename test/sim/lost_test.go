package sim

import (
	"testing"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// Both holders of a listed file are killed. Only one whose copy was durable can have let it go as history.
func TestAKillExplainsOnlyACopyThatWasNotDurable(t *testing.T) {
	for name, c := range map[string]struct {
		durable, erased, removed bool
		want                     excuse
	}{
		"never durable":            {false, false, true, lostWithItsHolders},
		"durable, and deleted":     {true, false, true, movedAsDeleted},
		"durable, and not deleted": {true, false, false, ""},
		"durable, and then erased": {true, true, true, lostWithItsHolders},
	} {
		r := newRecord()
		text := r.saved.text
		if c.durable {
			text.countedOn[r.b] = r.tick()
		}
		if c.erased {
			r.b.lostAt = r.tick()
		}
		if c.removed {
			r.add("remove", "report", nil, r.report)
		}
		r.a.killedAt, r.b.killedAt = r.tick(), r.tick()
		if got := text.whyListed([]*device{r.a, r.b}, false); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestOnlyAWaiverOfTheSameTextExplainsItsLoss(t *testing.T) {
	r := newRecord()
	carrier, _ := r.add("put", "brought back", r.saved.text)
	other, _ := r.put("other")
	r.headers.enter(r.a, &folder.Version{Header: causal.Header{Dot: causal.Dot{Seq: 99}, Replaces: []causal.Ref{{Dot: carrier.last.Dot}}, Strike: true, GivesUp: true}})
	if len(r.headers.givenUpWith(r.saved.text, nil)) == 0 || len(r.headers.givenUpWith(other.text, nil)) > 0 {
		t.Error("a waiver speaks for the text of the version that it names, and for no other")
	}
	if len(r.headers.givenUpWith(other.text, other.versions)) == 0 || len(r.headers.givenUpWith(other.text, carrier.versions)) > 0 {
		t.Error("so does a version whose author has been removed")
	}
}

func TestOnlyADeviceThatLostItsCopyMayCallAnothersSaveLost(t *testing.T) {
	r := newRecord()
	text, waived, bystander := r.saved.text, r.saved.versions, &device{index: 2}
	if text.lostBy(r.b, waived) {
		t.Error("its disk is sound")
	}
	r.b.lostAt, bystander.lostAt = r.tick(), r.tick()
	if !text.lostBy(r.b, waived) || text.lostBy(r.b, nil) || text.lostBy(bystander, waived) {
		t.Error("it takes a copy that was lost, of a save that has been waived")
	}
	if text.beenOn[r.b] = (holding{at: r.tick()}); text.lostBy(r.b, waived) {
		t.Error("the copy has come back")
	}
}
