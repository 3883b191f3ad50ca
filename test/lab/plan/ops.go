package plan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// Op is one file operation on one device.
type Op struct {
	// N numbers the operation within its circle, after the setup files. The
	// bytes that it writes are the blob of that number.
	N    int
	Due  time.Duration
	Slot int
	Verb Verb
	// Path and To are numbers for the function Path. To is a rename's.
	Path, To int
	Bytes    int
	// Offset places a patch among the offsets where it fits, from 0 up to 1.
	Offset float64
	// Load tells the everyday load from a scene's operations.
	Load bool
}

// Result returns the path that the operation leaves its content at.
func (op Op) Result() int {
	if op.Verb == Rename {
		return op.To
	}
	return op.Path
}

// SetupSizes returns the size of each setup file. File k is blob k at path k.
func (c *Circle) SetupSizes() []int {
	r := stream(c.seed, "setup")
	sizes := make([]int, c.Files)
	for k := range sizes {
		sizes[k] = c.group.FileBytes.pick(r)
	}
	return sizes
}

// arrival is an operation whose path is not chosen yet. Paths are chosen in
// time order, since each operation may change the list.
type arrival struct {
	due  time.Duration
	slot int
	step *SceneStep // nil for the load
	i    int        // its number within the step
	verb Verb       // Overwrite for a last save, and Read for all the reads on sitting down
}

// Ops returns the circle's operations in time order.
func (c *Circle) Ops() []Op {
	e := expander{Circle: c, r: stream(c.seed, "ops"), ranks: zipf{s: c.group.FileZipf}}
	e.uses = c.Uses()
	arrivals := slices.Concat(e.loadArrivals(), e.sceneArrivals(), e.useArrivals())
	slices.SortStableFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.due, b.due) })
	for range c.Files {
		e.list = append(e.list, e.newPath())
	}
	begun := c.Scene == nil
	for _, a := range arrivals {
		if !begun && a.due >= c.start {
			begun, e.found = true, slices.Clone(e.list)
		}
		switch {
		case a.step != nil:
			e.sceneOp(a)
		case a.verb == Read:
			e.sitDown(a)
		default:
			e.loadOp(a)
		}
	}
	return e.ops
}

type expander struct {
	*Circle
	r     *rand.Rand
	ranks zipf
	uses  []Use
	list  []int // the circle's paths, newest last
	found []int // the list as the scene found it
	paths int
	ops   []Op
}

func (e *expander) newPath() int {
	e.paths++
	return e.paths - 1
}

func (c *Circle) usable(slot int, t time.Duration) bool {
	return c.Role(slot, t) == Member && c.Running(slot, t)
}

func (e *expander) usableAt(t time.Duration) []int {
	var slots []int
	for slot := range e.Devices {
		if (slot < e.Founders || e.world != nil) && e.usable(slot, t) {
			slots = append(slots, slot)
		}
	}
	return slots
}

func (e *expander) loadArrivals() []arrival {
	var arrivals []arrival
	g := e.group
	for i, rate := range g.Rate {
		end := e.End.Seconds()
		if i+1 < len(g.Rate) {
			end = min(end, g.Rate[i+1][0])
		}
		bursts := rate[1] * e.share / g.Burst.mean()
		for t := rate[0] + e.r.ExpFloat64()/bursts; t < end; t += e.r.ExpFloat64() / bursts {
			arrivals = e.appendBurst(arrivals, Seconds(t).Time())
		}
	}
	return arrivals
}

// inUse returns the device that the person is at.
func (e *expander) inUse(t time.Duration) (slot int, ok bool) {
	for _, u := range e.uses {
		if u.From <= t && t < u.To {
			return u.Slot, true
		}
	}
	return 0, false
}

// burstOn picks the device for a burst.
func (e *expander) burstOn(t time.Duration) (slot int, ok bool) {
	if e.world != nil {
		return e.inUse(t)
	}
	slots := e.usableAt(t)
	if len(slots) == 0 {
		return 0, false
	}
	slot = slots[max(0, slices.IndexFunc(slots, func(slot int) bool { return !e.has(Offline, slot, t) }))]
	if e.r.Float64() < e.group.Roam {
		slot = slots[e.r.IntN(len(slots))]
	}
	return slot, true
}

func (e *expander) appendBurst(arrivals []arrival, t time.Duration) []arrival {
	slot, ok := e.burstOn(t)
	if !ok {
		return arrivals
	}
	for n := e.group.Burst.pick(e.r); n > 0 && t < e.End; n-- {
		if used, ok := e.inUse(t); ok && used == slot || e.world == nil && e.usable(slot, t) {
			arrivals = append(arrivals, arrival{due: t, slot: slot})
		}
		t += time.Duration(e.group.GapMillis.pick(e.r)) * time.Millisecond
	}
	return arrivals
}

func (e *expander) sceneArrivals() []arrival {
	if e.Scene == nil {
		return nil
	}
	var arrivals []arrival
	for s := range e.Scene.Steps {
		step := &e.Scene.Steps[s]
		for i := 0; step.Do == Files && i < *step.Count; i++ {
			due := e.start + (step.At + Seconds(i)**step.For/Seconds(*step.Count)).Time()
			for _, name := range step.On {
				if due <= e.End {
					arrivals = append(arrivals, arrival{due: due, slot: e.Slot(name), step: step, i: i})
				}
			}
		}
	}
	return arrivals
}

// sitDownAfter is how long after moving to a device the person starts to read.
const sitDownAfter = 2 * time.Second

// useArrivals returns what the person does on coming to a device, and before leaving it.
func (e *expander) useArrivals() []arrival {
	var arrivals []arrival
	for _, u := range e.uses {
		if due := u.From + sitDownAfter; u.Moved && due < u.To {
			arrivals = append(arrivals, arrival{due: due, slot: u.Slot, verb: Read})
		}
		if u.To == e.End || len(e.group.LastSaveMillis) == 0 {
			continue
		}
		if due := u.To - max(1, time.Duration(e.group.LastSaveMillis.pick(e.r))*time.Millisecond); due >= u.From {
			arrivals = append(arrivals, arrival{due: due, slot: u.Slot, verb: Overwrite})
		}
	}
	return arrivals
}

// sitDown reads the files whose last saves, on other devices, are the newest.
func (e *expander) sitDown(a arrival) {
	left, passed := e.group.SitDownReads, map[int]bool{}
	for i := len(e.ops) - 1; i >= 0 && left > 0; i-- {
		op := e.ops[i]
		if op.Verb == Read || passed[op.Result()] {
			continue
		}
		if passed[op.Result()] = true; op.Slot != a.slot && e.index(op.Result()) >= 0 {
			e.emit(a, Read, op.Result())
			left--
		}
	}
}

func (e *expander) loadOp(a arrival) {
	verb := a.verb
	if verb == "" {
		verb = verbs[weighted(e.r, len(verbs), func(i int) float64 { return e.group.Mix[verbs[i]] })]
	}
	if verb == Create || len(e.list) == 0 {
		e.emit(a, Create, 0)
		return
	}
	path := e.list[len(e.list)-1-e.ranks.pick(e.r, len(e.list))]
	if verb != Conflict {
		e.emit(a, verb, path)
		return
	}
	e.emit(a, Overwrite, path)
	if others := slices.DeleteFunc(e.usableAt(a.due), func(slot int) bool { return slot == a.slot }); len(others) > 0 {
		a.slot = others[e.r.IntN(len(others))]
		e.emit(a, Overwrite, path)
	}
}

func (e *expander) sceneOp(a arrival) {
	if a.step.Op == Create || len(e.found) == 0 {
		e.emit(a, Create, 0)
		return
	}
	span := *cmp.Or(a.step.Span, a.step.Count)
	e.emit(a, a.step.Op, e.found[len(e.found)-1-a.i%min(span, len(e.found))])
}

// emit adds an operation, and applies it to the list.
func (e *expander) emit(a arrival, verb Verb, path int) {
	op := Op{N: e.Files + len(e.ops), Due: a.due, Slot: a.slot, Verb: verb, Path: path, Load: a.step == nil}
	var sizes Draw
	switch verb {
	case Create:
		op.Path, sizes = e.newPath(), e.group.FileBytes
		e.list = append(e.list, op.Path)
	case Overwrite:
		sizes = e.group.FileBytes
	case Append, Patch:
		op.Offset, sizes = e.r.Float64(), e.group.EditBytes
	case Rename:
		op.To = e.newPath()
		if i := e.index(path); i >= 0 {
			e.list[i] = op.To
		}
	case Delete:
		if i := e.index(path); i >= 0 {
			e.list = slices.Delete(e.list, i, i+1)
		}
	case Read, Conflict:
	}
	if sizes != nil {
		if a.step != nil && a.step.Bytes != nil {
			sizes = a.step.Bytes
		}
		op.Bytes = sizes.pick(e.r)
	}
	e.ops = append(e.ops, op)
}

// index searches from the newest path, where most operations fall.
func (e *expander) index(path int) int {
	for i, p := range slices.Backward(e.list) {
		if p == path {
			return i
		}
	}
	return -1
}
