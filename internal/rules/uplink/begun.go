package uplink

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
)

// begun remembers the saves of which more than Small has left, until a peer has all of
// one. It outlasts the peers' flows, since a report does not tell: a peer can hold
// chunks long before it has, or has reported, their version.
type begun struct {
	dots causal.Set
	// unnamed has the jobs that had no version at the time.
	unnamed []*Job
}

// note is called when one of a job's chunks has left.
func (b *begun) note(j *Job) {
	if j.Begun || j.total-j.left <= Small {
		return
	} else if j.Begun = true; j.writing {
		b.unnamed = append(b.unnamed, j)
	} else {
		b.dots.Add(j.Dot)
	}
}

// name is called with each version that is added, and the root of its content.
func (b *begun) name(save Save, root content.ChunkID) {
	if save.Size > 0 && slices.ContainsFunc(b.unnamed, func(j *Job) bool { return j.root == root }) {
		b.dots.Add(save.Dot)
	}
}

// abandon is called when a job's write is over.
func (b *begun) abandon(j *Job) {
	b.unnamed = slices.DeleteFunc(b.unnamed, func(other *Job) bool { return other == j })
}

func (b *begun) mark(save Save) Save {
	save.Begun = save.Begun || b.dots.Has(save.Dot)
	return save
}

// forget drops the saves that are done with.
func (b *begun) forget(done func(causal.Dot) bool) {
	for _, d := range slices.Collect(b.dots.All()) {
		if done(d) {
			b.dots.Remove(d)
		}
	}
}
