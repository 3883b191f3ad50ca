package folder

import "slices"

// carried is a place that nobody writes. A version that names it is a copy of
// history from an earlier circle. Such copies are all made within moments, so
// thinning would take them for a burst of saves.
var carried = Place{LineID([]byte("carried history\x00")), 1}

// A Carry is one step in copying a folder, with its history, to a new circle.
type Carry struct {
	From *Version
	// Erase says that the step is a deletion of From's name, for history that
	// nothing else would replace.
	Erase bool
	// After has the versions whose copies this one replaces.
	After []*Version
}

// Draft returns the step's draft, given where the versions before it were copied to.
func (c Carry) Draft(copyOf func(*Version) Place) Draft {
	d := Draft{Meta: c.From.Meta}
	for _, v := range c.After {
		d.Replaces = append(d.Replaces, copyOf(v))
	}
	if c.Erase {
		d.Meta = Meta{Kind: Deleted, Parent: d.Parent, Name: d.Name}
	} else if !c.From.head() {
		d.Replaces = append(d.Replaces, carried)
	}
	return d
}

// PlanCarry returns the steps that rebuild the view and the files' history in an
// empty folder, each after those that it names. It reports false if a directory's
// own version is lost, since what is in it then has no place to be copied to.
func (t *Tree) PlanCarry() (steps []Carry, ok bool) {
	wanted := func(v *Version) bool { return v.head() || v.is(shown) && v.is(retired) && !v.Kind.ofDir() }
	all := slices.DeleteFunc(t.effective(), func(v *Version) bool { return !wanted(v) })
	slices.SortFunc(all, ageOrder)
	planned, replaced := map[*Version]bool{}, map[*Version]bool{}
	stepOf := map[*Version]int{}
	var plan func(v *Version)
	plan = func(v *Version) {
		if planned[v] {
			return
		}
		planned[v] = true
		var after []*Version
		for _, prior := range t.Prior(v) {
			if wanted(prior) && !prior.head() && len(after) < maxReplaced/2 {
				plan(prior)
				if _, done := stepOf[prior]; done { // or else a hostile author has made a cycle
					after, replaced[prior] = append(after, prior), true
				}
			}
		}
		stepOf[v], steps = len(steps), append(steps, Carry{From: v, After: after})
	}
	// The heads come last, so that each can take on history that has lost its link.
	for _, v := range all {
		if !v.head() {
			plan(v)
		}
	}
	past, headAt := len(steps), map[fileName]int{}
	for _, v := range all {
		if !v.head() {
			continue
		}
		if v.Parent != (DirID{}) && len(t.dir(v.Parent).heads) == 0 {
			return nil, false
		}
		if plan(v); !v.Kind.ofDir() {
			headAt[fileName{v.Parent, v.Name}] = stepOf[v]
		}
	}
	for _, step := range steps[:past] {
		v := step.From
		switch i, found := headAt[fileName{v.Parent, v.Name}]; {
		case replaced[v]:
		case found && len(steps[i].After) < maxReplaced/2:
			steps[i].After = append(steps[i].After, v)
		default:
			steps = append(steps, Carry{From: v, Erase: true, After: []*Version{v}})
		}
	}
	return steps, true
}
