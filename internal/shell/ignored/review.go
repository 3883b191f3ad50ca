package ignored

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
)

// A Report says where the folder is at odds with today's rules.
type Report struct {
	// Faults are sorted by path.
	Faults []Fault
	// Uncovered are ignored files that no rule covers, and Covered synced files that a
	// pattern matches. Each list is sorted, and ends at MaxListed paths.
	Uncovered, Covered []string
	// Partial says that the folder has not all been looked at yet.
	Partial bool
	// Stopped says why the private side has, if it has.
	Stopped error
	// Stuck says why the rules cannot take a withheld file, which keeps others from leaving.
	Stuck error
	// Returning says that some ignored files do not show, since there is no room to give them new keys.
	Returning bool
}

// A Fault is what is wrong with a rules file.
type Fault struct {
	Path, Why string
	// Unread says that none of its rules are known, so that it covers every new file.
	Unread bool
}

// MaxListed bounds a Report's lists of files.
const MaxListed = 100

// reportTime is how long Report works before it leaves the rest to the background.
const reportTime = 500 * time.Millisecond

// Report compares the folder with today's rules. After the first, its cost is in step with
// the changes since the last, unless the rules are among them. It needs Run. It is empty
// on a device that cannot tell what the rules are.
func (s *Store) Report() Report {
	if r := s.Private(); r != nil && r.Err() != nil {
		return Report{Stopped: r.Err()}
	} else if s.Returning() {
		return Report{Returning: true}
	}
	if s.idle() || s.sides.doubt("") != nil {
		return Report{}
	}
	if s.catchUp(); s.mirrors.aligning.Load() { // Another call has begun that work.
		s.enter()()
	}
	report := s.review.report()
	if err := s.minder.stuck.Load(); err != nil {
		report.Stuck = *err
	}
	return report
}

// A review keeps what the next Report needs of the last.
type review struct {
	sides   *sides
	rules   *rulebook
	wake    chan struct{}
	surveys map[Side]*survey

	mu sync.Mutex // held to use the surveys, and for the rest
	// known has, by directory, the rules that the surveys go by.
	known map[folder.DirID]reviewed
}

type reviewed struct {
	key   string
	fault *Fault
}

func newReview(s *sides, rules *rulebook) *review {
	surveys := map[Side]*survey{Shared: {sides: s, rules: rules, on: Shared}, Private: {sides: s, rules: rules, on: Private}}
	return &review{sides: s, rules: rules, wake: make(chan struct{}, 1), surveys: surveys}
}

// changed and restart may be called under a replica's lock.
func (r *review) changed(on Side, dir folder.DirID, name string) { r.surveys[on].note(slot{dir, name}) }
func (r *review) restart(on Side)                                { r.surveys[on].restart() }

func (r *review) report() (report Report) {
	deadline := time.Now().Add(reportTime)
	select {
	case <-r.rules.searched:
	case <-time.After(reportTime):
		report.Partial = true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	report.Faults = r.readRules()
	r.surveys[Private].resume([]folder.DirID{{}})
	r.surveys[Shared].resume(slices.Collect(maps.Keys(r.known)))
	for r.step() {
		if time.Now().After(deadline) {
			report.Partial = true
			pace.Poke(r.wake)
			break
		}
	}
	report.Uncovered, report.Covered = r.surveys[Private].paths(), r.surveys[Shared].paths()
	return report
}

// readRules brings known up to date, and restarts the surveys if it has changed.
func (r *review) readRules() (faults []Fault) {
	known, same := map[folder.DirID]reviewed{}, true
	for dir, l := range r.rules.all() {
		now, last := reviewed{key: string(l.appendKey(nil))}, r.known[dir]
		if now.key == last.key && last.fault == nil && r.areHere(&l) {
			known[dir] = last
			continue
		}
		if now.fault = r.check(&l); now.fault != nil {
			faults = append(faults, *now.fault)
		}
		known[dir], same = now, same && now.key == last.key && (now.fault == nil) == (last.fault == nil)
	}
	if !same || len(known) != len(r.known) {
		r.restart(Shared)
		r.restart(Private)
	}
	r.known = known
	slices.SortFunc(faults, func(a, b Fault) int { return cmp.Compare(a.Path, b.Path) })
	return faults
}

// areHere reports whether the shared side still has the content of a level's files.
func (r *review) areHere(l *level) (here bool) {
	_ = r.sides.shared.View(func(*folder.Tree) { // The level is then read, which fails.
		here = !slices.ContainsFunc(l.sources, func(s source) bool { return !s.Ignored && s.Content.Stored() && !r.sides.shared.Has(s.Version) })
	})
	return here
}

func (r *review) check(l *level) (fault *Fault) {
	name := path.Join(l.dir, ignore.FileName)
	for i := range l.sources {
		if _, flaw, err := r.rules.read(&l.sources[i], 0); err != nil {
			return &Fault{name, err.Error(), true}
		} else if flaw != "" && fault == nil {
			fault = &Fault{Path: name, Why: flaw}
		}
	}
	return fault
}

// step does a little of either survey, and reports whether there was any to do.
func (r *review) step() bool { return r.surveys[Private].step() || r.surveys[Shared].step() }

// run finishes the surveys that a report has had no time for, until ctx ends.
func (r *review) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.wake:
		}
		for more := true; more && ctx.Err() == nil; {
			r.mu.Lock()
			more = r.step()
			r.mu.Unlock()
		}
	}
}
