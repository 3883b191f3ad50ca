package check

import (
	"fmt"
	"slices"
	"time"

	"lockbox/test/judge"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
	"lockbox/test/trace"
)

// story is one circle's part of a record. Circles share nothing, so each is
// judged alone.
type story struct {
	// Circle is the plan, with what was done from outside added.
	plan.Circle
	Verdict
	link    plan.Link
	world   *plan.World     // or nil
	events  []*record.Event // each device's are in the order that it wrote them
	devices []device
	setup   []record.Hash
	ops     []*operation
	// stepped has the time of each membership step that was carried out, and accepted when
	// the admin knew an eviction to be on two hubs.
	stepped, accepted map[plan.Step]time.Duration
	// keepers are the circle's hubs, if the admin has named them.
	keepers []string
	// members are the devices that end as members.
	members []int
	// unrecorded are the paths that a destroyed machine may have changed unheard.
	unrecorded map[int]bool
	hubs       *trace.Trace // their names and faults
	disks      *hubDisks
}

type device struct {
	shard  *record.Shard
	events []*record.Event
	logs   []*record.Event
	// sending has its Flowing and Sent events.
	sending  []*record.Event
	looks    map[int][]*record.Event // what it read, by path, with the reads of operations
	admitted map[record.Hash]time.Duration
	shown    map[record.Hash]time.Duration
	final    *record.Final
	gone     bool // with its machine
	// stranded is set if the device that was to evict it is gone.
	stranded bool
}

// operation is a planned operation and what became of it. Any event may be nil.
type operation struct {
	plan.Op
	began, done, deposited, synced *record.Event
	reads                          []*record.Event
	keys                           []record.Hash
	durable                        bool
	// next are the saves whose clients had read what this one left.
	next []*operation
}

// saved reports whether the operation made a version.
func (o *operation) saved() bool {
	return o.began != nil && o.done != nil && o.done.Err == "" && !o.done.Miss
}

// recordLag is the most that the copy of a record trails its machine.
const recordLag = 3 * time.Second

func newStory(c *plan.Circle, link plan.Link) *story {
	return &story{Circle: *c, link: link, devices: make([]device, c.Devices)}
}

func (s *story) judge(outside Outside) error {
	if err := s.index(); err != nil {
		return fmt.Errorf("circle %d: %w", s.Index, err)
	}
	s.amend(outside)
	s.findMembers()
	s.timeHeals()
	s.timeEvictions()
	s.timeSaves()
	if s.world != nil {
		s.countShares()
	}
	for _, found := range judge.Judge(s.trace()) {
		v := Violation{Check: found.Rule.Check(), Circle: s.Index, Detail: fmt.Sprintf("%s: %s", found.Rule, found.What)}
		if s.Scene != nil {
			v.Scene = s.Scene.Name
		}
		s.Violations = append(s.Violations, v)
	}
	return nil
}

func (s *story) index() error {
	s.stepped, s.accepted = map[plan.Step]time.Duration{}, map[plan.Step]time.Duration{}
	for _, op := range s.Circle.Ops() {
		s.ops = append(s.ops, &operation{Op: op})
	}
	for _, e := range s.events {
		if err := s.file(e); err != nil {
			return err
		}
	}
	if len(s.setup) != s.Files {
		return fmt.Errorf("the record has %d of its %d setup files", len(s.setup), s.Files)
	}
	s.chain()
	return nil
}

// chain finds the saves that followed each. A content is known under any path, but
// a move or a deletion only by what it left at its own.
func (s *story) chain() {
	type state struct {
		path    int
		content record.Hash
	}
	const anyPath = -1
	left := map[state][]*operation{}
	for _, o := range s.ops {
		if o.saved() && o.Bytes > 0 {
			left[state{anyPath, o.began.Content}] = []*operation{o}
		} else if o.saved() {
			at := state{o.Result(), o.began.Content}
			left[at] = append(left[at], o)
		}
	}
	for _, o := range s.ops {
		if !o.saved() {
			continue
		}
		for _, prior := range slices.Concat(left[state{anyPath, o.began.Base}], left[state{o.Path, o.began.Base}]) {
			if prior != o && prior.began.At <= o.done.At+judge.Slack {
				prior.next = append(prior.next, o)
			}
		}
	}
}

func (s *story) file(e *record.Event) error {
	if e.Slot != plan.Admin {
		s.devices[e.Slot].file(e)
	}
	switch e.Kind {
	case record.Seeded:
		s.setup = e.Contents
	case record.Refused:
		s.Refusals++
	case record.Stepped, record.Accepted:
		if e.Op < 0 || e.Op >= len(s.Steps) {
			return fmt.Errorf("the plan has no step %d", e.Op)
		}
		times := s.stepped
		if e.Kind == record.Accepted {
			times, s.keepers = s.accepted, nil
			for _, hub := range e.Keepers {
				s.keepers = append(s.keepers, hubName(hub))
			}
		}
		if _, again := times[s.Steps[e.Op]]; !again && e.Err == "" {
			times[s.Steps[e.Op]] = e.At
		}
	case record.Began, record.Read, record.Done, record.Saved, record.Deposited, record.Synced, record.Keyed:
		if e.Op < s.Files || e.Op >= s.Files+len(s.ops) || s.op(e).Slot != e.Slot {
			return fmt.Errorf("the plan has no operation %d on %s", e.Op, s.Name(e.Slot))
		}
		if s.op(e).file(e); e.Kind == record.Read {
			s.devices[e.Slot].looked(s.op(e).Path, e)
		}
	default:
	}
	return nil
}

func (s *story) op(e *record.Event) *operation { return s.ops[e.Op-s.Files] }

func (o *operation) file(e *record.Event) {
	switch e.Kind {
	case record.Began:
		o.began = e
	case record.Done:
		o.done = e
	case record.Synced:
		o.synced = e
	case record.Deposited:
		o.deposited = e
	case record.Read:
		o.reads = append(o.reads, e)
	case record.Saved:
		o.durable = true
	case record.Keyed:
		o.keys = e.Keys
	default:
	}
}

func (d *device) file(e *record.Event) {
	d.events = append(d.events, e)
	switch e.Kind {
	case record.Logged:
		d.logs = append(d.logs, e)
	case record.Flowing, record.Sent:
		d.sending = append(d.sending, e)
	case record.Ended:
		d.final = e.Final
	case record.Shown:
		noteFirst(&d.shown, e)
	case record.Admitted:
		noteFirst(&d.admitted, e)
	case record.Looked:
		d.looked(e.Path, e)
	default:
	}
}

func noteFirst(times *map[record.Hash]time.Duration, e *record.Event) {
	if *times == nil {
		*times = map[record.Hash]time.Duration{}
	}
	if _, again := (*times)[e.Version]; !again {
		(*times)[e.Version] = e.At
	}
}

func (d *device) looked(path int, e *record.Event) {
	if d.looks == nil {
		d.looks = map[int][]*record.Event{}
	}
	d.looks[path] = append(d.looks[path], e)
}

// log returns the log that the device had at time t.
func (d *device) log(t time.Duration) *record.Log {
	for _, e := range slices.Backward(d.logs) {
		if e.At <= t {
			return e.Log
		}
	}
	return &record.Log{}
}

// shownAt returns when the device first showed a save of another's.
func (d *device) shownAt(o *operation) (at time.Duration, shown bool) {
	if o.saved() {
		at, shown = d.shown[o.done.Version]
	}
	return at, shown
}

// amend adds the outside faults to the plan. A device on a destroyed machine
// is treated as one that left, and its later steps as never planned.
func (s *story) amend(outside Outside) {
	s.Faults, s.Steps, s.unrecorded = slices.Clone(s.Faults), slices.Clone(s.Steps), map[int]bool{}
	for slot := range s.devices {
		d := &s.devices[slot]
		if d.shard == nil {
			continue
		}
		if slices.Contains(outside.Cut, d.shard.Shard) {
			s.Faults = append(s.Faults, plan.Fault{Do: plan.SiteCut, On: slot, From: outside.From, To: min(outside.To, s.End)})
		}
		if d.shard.Whole {
			continue
		}
		d.gone = true
		last := min(d.shard.Last, s.End)
		s.cancelSteps(slot, last)
		for _, o := range s.ops {
			if o.Slot == slot && o.done == nil && o.Due < last+recordLag {
				s.unrecorded[o.Path], s.unrecorded[o.Result()] = true, true
			}
		}
	}
}

// cancelSteps rewrites the steps for a device that was last heard from at last.
// One that it never got to evict still plays the thief, since no process knows
// of the loss, and so that one is out of the run as well.
func (s *story) cancelSteps(slot int, last time.Duration) {
	var steps []plan.Step
	for _, step := range s.Steps {
		_, done := s.stepped[step]
		switch {
		case done || step.At < last+recordLag && s.tookEffect(step):
			steps = append(steps, step)
		case step.By == slot && step.Do == plan.Evict && !step.Thief:
			s.Stranded++
			s.devices[step.On].stranded = true
			steps = append(steps, plan.Step{At: step.At, Do: plan.Leave, On: step.On, By: step.On})
		case step.By != slot && (step.On != slot || step.Do == plan.Evict):
			steps = append(steps, step)
		}
	}
	s.Steps = append(steps, plan.Step{At: last, Do: plan.Leave, On: slot, By: slot})
}

// tookEffect reports whether some device logged what a step was to bring about.
// It stands in for the record of a step whose machine was destroyed just after.
func (s *story) tookEffect(step plan.Step) bool {
	return slices.ContainsFunc(s.events, func(e *record.Event) bool {
		return e.Kind == record.Logged && e.At >= step.At-judge.Slack &&
			slices.Contains(slots(e.Log.Members), step.On) == (step.Do == plan.Join || step.Do == plan.Rejoin)
	})
}

// findMembers lets the log of a certain member settle the doubtful ones.
func (s *story) findMembers() {
	var doubtful []int
	for slot, d := range s.devices {
		switch {
		case d.gone || s.Role(slot, s.End) != plan.Member:
		case s.Doubtful(slot, s.End):
			doubtful = append(doubtful, slot)
		default:
			s.members = append(s.members, slot)
		}
	}
	for _, slot := range doubtful {
		witness := append(s.members, slot)[0]
		if slices.Contains(slots(s.devices[witness].log(Never).Members), slot) {
			s.members = append(s.members, slot)
		}
	}
}

func slots(keys map[record.Hash]int) []int {
	var list []int
	for _, slot := range keys {
		list = append(list, slot)
	}
	slices.Sort(list)
	return list
}

func (s *story) killedSince(slot int, t time.Duration) bool {
	return slices.ContainsFunc(s.Stops(plan.Kill, slot), func(f plan.Fault) bool { return f.To >= t })
}

func (s *story) describe(o *operation) string {
	return fmt.Sprintf("operation %d (%s %s on %s at %v)", o.N, o.Verb, plan.Path(o.Path), s.Name(o.Slot), o.Due.Round(time.Millisecond))
}
