package files

import (
	"lockbox/internal/base/lane"
	"lockbox/internal/rules/folder"
)

// Work whose cost follows the size of a directory, or of the folder, runs as a folder.Job.
// Each step takes the replica's lock anew, and after the first lets saves go ahead.

// A gathering has what a Job emits. The list grows between steps, since copying a long one
// would hold up the lock.
type gathering[T any] struct {
	job       *folder.Job
	step, all []T
}

func (g *gathering[T]) run(into *folder.Plan, work func(*folder.Plan, func(T)) error) (done bool, err error) {
	if g.job == nil {
		g.job = new(*into).InSteps(func(p *folder.Plan) error {
			return work(p, func(item T) { g.step = append(g.step, item) })
		})
	}
	return g.job.Step(into)
}

func (g *gathering[T]) keep() { g.all, g.step = append(g.all, g.step...), g.step[:0] }

func (g *gathering[T]) stop() {
	if g.job != nil {
		g.job.Stop()
	}
}

// readInSteps returns what work emits, and writes none of its drafts.
func readInSteps[T any](l *layer, work func(*folder.Plan, func(T)) error) ([]T, error) {
	var g gathering[T]
	defer g.stop()
	for on, done := lane.Urgent, false; !done; on = lane.Bulk {
		var err error
		if stopped := l.r.ViewFor(on, func(t *folder.Tree) { done, err = g.run(t.At(l.dir).Plan(l.r.Rand(), 0), work) }); stopped != nil {
			return nil, stopped
		} else if err != nil {
			return nil, err
		}
		g.keep()
	}
	return g.all, nil
}

// applyInSteps is apply for a change of any size, of which the first step goes on a lane.
// After an error the earlier steps stay made. A condition is checked for the first.
func applyInSteps[T any](l *layer, on lane.Lane, path string, work func(*folder.Plan, func(T)) error) (Result, []T, error) {
	var g gathering[T]
	defer g.stop()
	done := false
	step := func(p *folder.Plan) (err error) {
		done, err = g.run(p, work)
		return err
	}
	res, err := l.apply(on, path, step)
	rest := *l
	for rest.condition = nil; err == nil; {
		if g.keep(); done {
			return res, g.all, nil
		}
		var more Result
		more, err = rest.apply(lane.Bulk, path, step)
		res.add(&more)
	}
	return Result{}, nil, err
}

// changeInSteps is applyInSteps for work that emits nothing.
func (l *layer) changeInSteps(on lane.Lane, path string, work func(*folder.Plan) error) (Result, error) {
	res, _, err := applyInSteps(l, on, path, func(p *folder.Plan, _ func(struct{})) error { return work(p) })
	return res, err
}

// entries is readInSteps for a list that a device which lacks files cannot give.
func (l *layer) entries(each func(folder.View, func(Entry)) error) ([]Entry, error) {
	return readInSteps(l, func(p *folder.Plan, emit func(Entry)) error {
		if err := l.r.Doubt(nil); err != nil {
			return err
		}
		return each(p.View, emit)
	})
}
