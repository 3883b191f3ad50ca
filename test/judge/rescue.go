package judge

import (
	"slices"
	"strings"

	"lockbox/test/trace"
)

// largestKept is the size up to which the hubs keep a recent file for a rescue. No run has enough of them to fill the room.
const largestKept = 25_000_000

func (j *judge) rescues() {
	for _, r := range j.Rescues {
		if round, entered := j.attempts(r); entered && r.Got != nil {
			j.inheritance(r, round)
			j.extras(r, round)
		}
	}
}

// attempts checks who was let in.
func (j *judge) attempts(r trace.Rescue) (round int, entered bool) {
	var code string
	for _, a := range r.Attempts {
		switch entitled := a.RightPhrase && a.Approved; {
		case a.Outcome == trace.OK && !entitled:
			j.fail(rescuedUnasked, a.Round, "%s got in at %v (phrase: %t, approval: %t)", r.Node, a.End, a.RightPhrase, a.Approved)
		case a.Outcome != trace.OK && entitled && !a.Interrupted:
			j.fail(rescueFailed, a.Round, "%s at %v: %s", r.Node, a.End, a.Detail)
		}
		if a.RightPhrase && a.Code != "" {
			if code != "" && a.Code != code {
				j.fail(codeChanged, a.Round, "%s showed %s, and then %s", r.Node, code, a.Code)
			}
			code = a.Code
		}
		round, entered = a.Round, entered || a.Outcome == trace.OK
	}
	return round, entered
}

// stolen reports whether a change is the thief's.
func stolen(r trace.Rescue, c *trace.Change) bool { return c.Node == r.Of && c.Start > r.Before }

// inheritance checks that the new machine has what the lost device had, unless another had changed it unseen.
// With no member left to supply it, a file that was neither kept nor left in the depot may go.
func (j *judge) inheritance(r trace.Rescue, round int) {
	for _, had := range r.Had {
		kept := had.Sum != "" && (had.Size <= largestKept || j.leftInDepot(r, had))
		got := func(f trace.Listed) bool { return f.Path == had.Path && (!kept || f.Sum == had.Sum) }
		changed := func(c *trace.Change) bool {
			return c.Round == round && c.Node != r.Of && c.Node != r.Node && c.Old.Path == had.Path && (had.Sum == "" || c.Old == had.Item)
		}
		judged := (kept || !r.Alone) && !j.unrecorded[j.file(had.Path)] && !strings.HasSuffix(had.Path, trace.Scratch) && len(j.atPath[had.Path]) > 0
		if judged && !slices.ContainsFunc(r.Got, got) && !slices.ContainsFunc(j.atPath[had.Path], changed) {
			j.fail(notRescued, round, "%s lacks %v, of %d bytes, which %s had", r.Node, had.Item, had.Size, r.Of)
		}
	}
}

// leftInDepot reports whether the lost device had deposited a file for members that were lost without having run since.
func (j *judge) leftInDepot(r trace.Rescue, had trace.Listed) bool {
	asked := r.Attempts[0].Start
	return r.Alone && slices.ContainsFunc(j.atPath[had.Path], func(c *trace.Change) bool {
		mayCollect := func(node string) bool {
			m := j.standing(node, c.Start)
			return node != r.Of && node != r.Node && m.Kind != "" && !out(m) && !j.down(node, c.Start, asked)
		}
		return c.Node == r.Of && c.New == had.Item && c.DepositedAt != 0 && !slices.ContainsFunc(j.nodes, mayCollect) && !j.depotsLost(c, asked)
	})
}

// extras checks that it has nothing that the lost device had replaced in time, or was given too late.
func (j *judge) extras(r trace.Rescue, round int) {
	for _, got := range r.Got {
		for _, c := range j.atPath[got.Path] {
			had := func(f trace.Listed) bool { return f.Path == got.Path && (f.Sum == got.Sum || f.Sum == "") }
			switch {
			case c.Node != r.Of || c.Round != round:
			case stolen(r, c) && (c.New == got.Item || c.Old.Path == ""):
				j.fail(theftRescued, round, "%s has %s", r.Node, describe(c))
			case !stolen(r, c) && c.Old == got.Item && succeeded(c.Outcome) && c.Size <= largestKept && !slices.ContainsFunc(r.Had, had):
				j.fail(rescuedOld, round, "%s has %v in spite of %s", r.Node, got.Item, describe(c))
			}
		}
	}
}
