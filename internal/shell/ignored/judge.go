package ignored

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/withhold"
)

const (
	// copyPoll is how often the programs of a copy are looked at.
	copyPoll = 25 * time.Millisecond
	// After a failure, the wait is judgeRetry and retryFactor times as long as the attempt took.
	// That may have filled the disk.
	judgeRetry  = time.Second
	retryFactor = 3
	// rulesRetry takes the place of judgeRetry while the rules have yet to arrive.
	rulesRetry = 200 * time.Millisecond
	// maxPasses puts off a release whose files or rules keep changing. It usually takes up to three.
	maxPasses = 8
)

// A Judge lets the shared side's withheld versions out when they are due, once the rules have taken
// the files that they cover.
type Judge struct {
	store *Store
	// move gives some files to the private side, by way of Take.
	move func(context.Context, []*Newcomer) error

	// turn is full during a release, and guards the rest.
	turn chan struct{}
	// rulesSeen is the count of changes to the rules when they were last found not to be withheld.
	rulesSeen uint64
	// outwaited has the rules files whose next versions have not come in time.
	outwaited causal.Set
}

// NewJudge returns a store's Judge. One whose store can ignore files must be run.
func NewJudge(s *Store, move func(context.Context, []*Newcomer) error) *Judge {
	return &Judge{store: s, move: move, turn: make(chan struct{}, 1)}
}

// Run releases what falls due, until ctx ends.
func (j *Judge) Run(ctx context.Context) {
	m := j.store.minder
	for {
		var again <-chan time.Time
		var stuck *error
		began := time.Now()
		switch err := j.release(ctx, false); {
		case errors.Is(err, replica.ErrCatchingUp):
			again = time.After(rulesRetry + time.Since(began))
		case err != nil:
			stuck = &err
			again = time.After(judgeRetry + retryFactor*time.Since(began))
		case !m.idle():
			again = time.After(copyPoll)
		}
		m.stuck.Store(stuck)
		select {
		case <-ctx.Done():
			return
		case <-m.wake:
		case <-again:
		}
	}
}

// Release lets out what is due. With all, only what is known to be unfinished is waited for. What waits for rules to arrive is left to Run.
func (j *Judge) Release(ctx context.Context, all bool) error {
	j.store.minder.endGatherings()
	err := j.release(ctx, all)
	if err != nil {
		j.store.minder.Wake()
	}
	if errors.Is(err, replica.ErrCatchingUp) {
		return nil
	}
	return err
}

func (j *Judge) release(ctx context.Context, all bool) error {
	s, r := j.store, j.store.sides.shared
	if s.start == nil {
		return nil
	}
	if s.minder.look(); all {
		s.minder.hurry()
	}
	if !j.awaitTurn(ctx) {
		return ctx.Err()
	}
	defer j.endTurn()
	_ = j.recallSpent() // takeCovered meets any failure, before they can leave.
	j.sendAskedFor(s.minder.takeCovered(all))
	busy := func(batch withhold.Batch) bool { return s.minder.busy(batch, all) }
	due := r.Due(busy, false)
	if !due.Leaves && (len(due.Dots) > 0 || j.rulesSeen != s.rules.changes.Load()) {
		// Otherwise two devices that meet would each release their files without the other's rules.
		j.rulesSeen = s.rules.changes.Load()
		if anyway := r.Due(busy, true); j.changesRules(anyway.Dots) {
			due = anyway
		}
	}
	for pass := 1; len(due.Dots) > 0; pass++ {
		rules := s.rules.changes.Load()
		taken, err := j.takeCovered(ctx, due.Dots)
		if pass == maxPasses {
			err = cmp.Or(err, replica.ErrCatchingUp)
		}
		if err != nil {
			r.Release(replica.Due{Leaves: due.Leaves})
			return err
		} else if !taken && (all || rules == s.rules.changes.Load()) {
			break
		}
		due = r.Due(busy, due.Leaves)
	}
	r.Release(due)
	return nil
}

func (j *Judge) awaitTurn(ctx context.Context) bool {
	select {
	case j.turn <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (j *Judge) endTurn() { <-j.turn }

// TakeLinked lets the rules take a file's withheld names at once. A write under one that they cover
// would otherwise be sent under the others.
func (j *Judge) TakeLinked(ctx context.Context, links *folder.Links) error {
	r := j.store.sides.shared
	var dots causal.Set
	err := r.View(func(t *folder.Tree) {
		var work []*folder.Version
		for _, name := range links.Names {
			work = append(work, t.Siblings(&folder.Meta{Kind: folder.File, File: name.File})...)
		}
		for v := range j.store.sides.withheldUnder(t, work) {
			dots.Add(v.Dot)
		}
	})
	if err != nil || len(dots) == 0 || !j.awaitTurn(ctx) {
		return cmp.Or(err, ctx.Err())
	}
	defer j.endTurn()
	_, err = j.takeCovered(ctx, dots)
	return err
}

// changesRules reports whether some versions have the rules of a directory that they have not made.
func (j *Judge) changesRules(dots causal.Set) (changes bool) {
	if len(dots) == 0 {
		return false
	}
	for _, l := range j.store.rules.near(func(*folder.Tree) causal.Set { return dots }) {
		if dots.Has(l.file.Dot) || slices.ContainsFunc(l.sources, func(s source) bool { return dots.Has(s.Dot) }) {
			_ = j.store.sides.shared.View(func(t *folder.Tree) { // A device that has stopped sends nothing.
				changes = changes || !slices.ContainsFunc(t.Needs(&folder.Draft{Meta: l.file.Meta}), dots.Has)
			})
		}
	}
	return changes
}

// sendAskedFor sends those of some ignored entries that a pattern with ! has come to uncover.
func (j *Judge) sendAskedFor(paths []string) {
	s := j.store
	for _, name := range paths {
		leave := s.enter()
		at, _ := s.sides.find(folder.DirID{}, name) // A bad path has nothing.
		if exists(&at.private) && s.rules.in(parentOf(name)).AsksFor(name, at.private.IsDir()) {
			asked, _ := s.selectUnder(folder.DirID{}, name) // `status` names what stays.
			s.release(asked)
		}
		leave()
	}
}

// takeCovered takes from the shared side what the rules cover of some versions, and reports whether there was any.
func (j *Judge) takeCovered(ctx context.Context, dots causal.Set) (bool, error) {
	s, r := j.store, j.store.sides.shared
	if s.idle() {
		return false, nil
	}
	j.awaitEdits(ctx)
	all, err := newcomers(r, s.minder, dots)
	if err != nil {
		return false, err
	}
	var covered, inherited []*Newcomer
	rulings, sources := map[string]ruling{}, map[string]map[string]bool{}
	for _, n := range all {
		dir := parentOf(n.Meant())
		if sources[dir] == nil {
			if sources[dir], err = s.sourcesIn(dir); err != nil {
				return false, err
			}
		}
		switch takes, err := j.covers(n, rulings, sources[dir][asSource(&n.last.Meta)]); {
		case err != nil || ctx.Err() != nil:
			return false, cmp.Or(err, ctx.Err())
		case takes:
			covered = append(covered, n)
		case n.Kind == folder.File && s.inherited.Has(n.last.Dot) && !s.staysSynced(n):
			inherited = append(inherited, n)
		}
	}
	spent, err := s.spentEarlier(inherited, covered)
	if err != nil {
		return false, err
	}
	var files, dirs []*Newcomer
	var gone causal.Set
	for _, n := range slices.Concat(covered, spent) {
		switch {
		case !n.shows:
			gone.AddAll(n.Dots)
		case n.IsDir():
			dirs = append(dirs, n)
		default:
			files = append(files, n)
		}
	}
	if err := j.move(ctx, files); err != nil {
		return false, err
	}
	emptied, err := j.takeDirs(dirs)
	if err == nil && len(gone) > 0 {
		err = r.Recall(gone)
		s.mirrors.noteOrphans()
	}
	return emptied || len(files)+len(gone) > 0, err
}

// awaitEdits gives the rules that another device has changed a moment to arrive.
func (j *Judge) awaitEdits(ctx context.Context) {
	waiting := func(t *folder.Tree) causal.Set { return t.Waiting }
	for deadline := time.Now().Add(fetchPatience); ; {
		var replaced causal.Set
		for _, l := range j.store.rules.near(waiting) {
			for _, s := range l.sources {
				if !s.Ignored && s.Version != nil && s.Version.Superseded && !j.outwaited.Has(s.Dot) {
					replaced.Add(s.Dot)
				}
			}
		}
		if len(replaced) == 0 || !pace.Sleep(ctx, gapPoll) {
			return
		} else if time.Now().After(deadline) {
			j.outwaited.AddAll(replaced)
		}
	}
}

func (s *Store) staysSynced(n *Newcomer) bool {
	return s.minder.keeps(n.last) || n.shows && s.isHeir(n.Version)
}

// covers reports whether the rules take a newcomer. rulings has those of the directories so far.
// spent says that it has been moved to an ignored file.
func (j *Judge) covers(n *Newcomer, rulings map[string]ruling, spent bool) (bool, error) {
	s, at := j.store, n.Meant()
	if s.staysSynced(n) {
		return false, nil
	} else if spent || n.suspect && !n.shows {
		return true, nil
	}
	if trashed, ok := folder.NotedBy(at); ok { // It has the name of an ignored file.
		if found, _ := s.sides.find(folder.DirID{}, trashed); exists(&found.private) && !exists(&found.shared) {
			return true, nil
		}
	}
	rules, known := rulings[parentOf(at)]
	if !known {
		var err error
		if rules, err = s.rules.arrived(parentOf(at)); err != nil {
			return false, err
		}
		rulings[parentOf(at)] = rules
	}
	if n.shows {
		s.rules.gaps.dispute(rules, at, n.IsDir())
	}
	return s.covers(rules, at, n.IsDir()), nil
}

// Take calls copy with those of some files that are still where they were, once the private side has their parents.
// It returns those that it has saved there, which then go from the shared side. Nothing else uses the folder meanwhile.
func (j *Judge) Take(files []*Newcomer, copy func([]*Newcomer) ([]*Newcomer, error)) error {
	s := j.store
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mirrors.catchUp()
	files, err := j.unmoved(files)
	for i := 0; i < len(files) && err == nil; i++ {
		err = s.makeWay(Private, parentOf(files[i].Path))
	}
	if err == nil {
		files, err = copy(files)
	}
	if err != nil {
		return err
	}
	var dots causal.Set
	for _, n := range files {
		dots.AddAll(n.Dots)
		j.noteTaken(n.Meant())
	}
	return s.sides.shared.Retract(dots)
}

// unmoved returns those of some newcomers that still show under the same paths.
func (j *Judge) unmoved(all []*Newcomer) ([]*Newcomer, error) {
	was := map[*Newcomer]string{}
	for _, n := range all {
		was[n] = n.Meant()
	}
	err := locateAll(j.store.sides.shared, all)
	return slices.DeleteFunc(slices.Clone(all), func(n *Newcomer) bool { return !n.shows || n.Meant() != was[n] }), err
}

// noteTaken has an entry sent after all, if it was taken only for rules that turn out to be gone.
func (j *Judge) noteTaken(name string) {
	if s := j.store; s.rules.gaps.all() != nil {
		made, _ := s.sides.find(folder.DirID{}, name) // Otherwise it stays ignored.
		s.rules.gaps.made(&made.private)
	}
}

// takeDirs makes ignored ones of some directories, and reports whether it has. One stays if a synced file is in it.
func (j *Judge) takeDirs(dirs []*Newcomer) (taken bool, err error) {
	slices.Reverse(dirs)
	for some := range slices.Chunk(dirs, dirsPerLock) {
		n, err := j.takeSomeDirs(some)
		if err != nil {
			return taken, err
		}
		taken = taken || n > 0
	}
	return taken, nil
}

func (j *Judge) takeSomeDirs(dirs []*Newcomer) (taken int, err error) {
	s := j.store
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mirrors.catchUp()
	dirs, err = j.unmoved(dirs)
	for i := 0; i < len(dirs) && err == nil; i++ {
		err = s.makeWay(Private, dirs[i].Path)
	}
	for i := 0; i < len(dirs) && err == nil; i++ { // A mirror would go with its directory.
		_, err = s.sides.change(Private, func(p *folder.Plan) error {
			return p.SetAttrs(dirs[i].Path, AttrsOf(&dirs[i].Entry))
		})
	}
	if err != nil || len(dirs) == 0 {
		return 0, err
	}
	if err := s.Private().Flush(); err != nil {
		return 0, err
	}
	for _, n := range dirs {
		entries, err := s.sides.list(Shared, n.Dir)
		if err == nil && len(entries) == 0 {
			taken++
			j.noteTaken(n.Path)
			err = s.sides.shared.Retract(n.Dots)
		}
		if err != nil {
			return taken, err
		}
	}
	return taken, nil
}
