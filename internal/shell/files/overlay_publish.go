package files

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/pace"
	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
)

const (
	// rulesSettle is how long the rules must stand before anything is sent because of
	// them. An editor that saves them may first move them away.
	rulesSettle = 2 * time.Second
	retryDelay  = 15 * time.Second
)

// publisher moves to the shared side the files that the rules no longer match.
type publisher struct {
	*Overlay
	running sync.Mutex
	rounds  atomic.Uint64 // that have ended

	timing sync.Mutex
	due    time.Time // zero if nothing may have to be published
}

// later has everything looked at once a delay has passed.
func (p *publisher) later(delay time.Duration) {
	p.timing.Lock()
	defer p.timing.Unlock()
	if at := time.Now().Add(delay); p.due.IsZero() || delay != retryDelay || at.Before(p.due) {
		p.due = at
	}
	pace.Poke(p.mender.wake)
}

// putOff delays a look that is coming.
func (p *publisher) putOff() {
	p.timing.Lock()
	defer p.timing.Unlock()
	if !p.due.IsZero() {
		p.due = time.Now().Add(rulesSettle)
	}
}

func (p *publisher) dueAt() time.Time {
	p.timing.Lock()
	defer p.timing.Unlock()
	return p.due
}

// Run follows the shared folder and the rules until ctx ends.
func (o *Overlay) Run(ctx context.Context) {
	o.search(ctx)
	for {
		var timer <-chan time.Time
		if due := o.publisher.dueAt(); !due.IsZero() {
			timer = time.After(time.Until(due))
		}
		select {
		case <-ctx.Done():
			return
		case <-o.mender.wake:
			o.mender.catchUp()
		case <-timer:
			if time.Until(o.publisher.dueAt()) <= 0 {
				_ = o.Publish(ctx) // It is tried again, and `sync` reports why it fails.
			}
		}
	}
}

// Publish shares, without further delay, whatever the rules no longer match.
func (o *Overlay) Publish(ctx context.Context) error {
	p := &o.publisher
	p.running.Lock()
	defer p.running.Unlock()
	p.timing.Lock()
	due := p.due
	p.due = time.Time{}
	p.timing.Unlock()
	if due.IsZero() || o.Private() == nil {
		return nil
	}
	var doubt error
	if err := o.shared.View(func(*folder.Tree) { doubt = o.shared.Doubt(nil) }); err != nil {
		return err
	} else if doubt != nil { // The rules may be among what has yet to arrive.
		p.later(rulesSettle)
		return nil
	}
	defer p.rounds.Add(1)
	o.mender.note(slot{})
	o.mender.catchUp()
	err := p.publishIn(ctx, "", new(Result))
	if err != nil {
		p.later(retryDelay)
	}
	return err
}

// publish shares one private directory, as far as the rules allow.
func (p *publisher) publish(ctx context.Context, dir string) (res Result, err error) {
	p.running.Lock()
	defer p.running.Unlock()
	defer p.rounds.Add(1)
	if s, _ := p.find(folder.DirID{}, parentOf(dir)); !s.shared.IsDir() { // Another device has deleted it.
		return res, nil
	} else if err = p.publishDir(ctx, dir, p.rulesIn(parentOf(dir)), &res); err != nil {
		p.later(retryDelay)
	}
	return res, err
}

// keep reports whether a private entry stays so. A directory with no version has lost its
// place to a power cut, and with that the rules above it.
func (r rules) keep(e *Entry) bool {
	return isAside(e.Name) || e.Version == nil || e.ConflictOf != "" || r.match(e.Path, e.IsDir())
}

func (p *publisher) publishDir(ctx context.Context, dir string, r rules, res *Result) error {
	leave := p.enter()
	s, err := p.find(folder.DirID{}, dir)
	_, mirror := mirrored(&s.private)
	open := s.shared.IsDir()
	if err == nil && s.private.IsDir() && !mirror && !exists(&s.shared) && !r.keep(&s.private) {
		var made Result
		made, err = p.graft(shared, &s.private)
		res.Receipts, open = append(res.Receipts, made.Receipts...), err == nil
	}
	if leave(); err != nil || !open {
		return err
	}
	return p.publishIn(ctx, dir, res)
}

// publishIn goes through a directory that both sides have.
func (p *publisher) publishIn(ctx context.Context, dir string, res *Result) error {
	entries, err := p.root(private).list(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	r := p.rulesIn(dir)
	if i := slices.IndexFunc(entries, func(e Entry) bool { return e.Name == RulesName && !e.IsDir() && !r.keep(&e) }); i >= 0 {
		if err := p.publishFiles(ctx, entries[i:i+1], res); err != nil {
			return err
		}
		entries, r = slices.Delete(entries, i, i+1), p.rulesIn(dir)
	}
	var files []Entry
	for i := range entries {
		if e := &entries[i]; e.IsDir() {
			err = errors.Join(err, p.publishDir(ctx, e.Path, r, res))
		} else if !r.keep(e) {
			files = append(files, *e)
		}
	}
	for part := range slices.Chunk(files, batchItems) {
		err = errors.Join(err, p.publishFiles(ctx, part, res))
	}
	return errors.Join(err, ctx.Err())
}

// publishFiles shares the files that have not changed since they were listed, and
// then removes them from the private side. One that is damaged holds up no other.
func (p *publisher) publishFiles(ctx context.Context, files []Entry, res *Result) (failed error) {
	from, to := p.root(private), p.root(shared)
	lease := from.lease()
	defer lease.Release()
	writes := map[*Entry]folder.Write{}
	for i := 0; i < len(files) && ctx.Err() == nil; i++ {
		e := &files[i]
		err := from.view(func(t *folder.Tree) (err error) {
			*e, err = from.pinExisting(t, lease, e.Path)
			return err
		})
		if err != nil || e.IsDir() || !exists(e) {
			continue
		}
		w := folder.Write{Content: e.Content, Target: e.Target(), Attrs: attrsOf(e)}
		release, err := to.takeIn(lease, &w)
		defer release()
		if failed = errors.Join(failed, pathError("share", e.Path, err)); err == nil {
			writes[e] = w
		}
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	p.mender.catchUpLocked()
	var ready []*Entry
	for i := range files {
		if _, ok := writes[&files[i]]; ok {
			if s, _ := p.find(folder.DirID{}, files[i].Path); s.private.ID == files[i].ID && !exists(&s.shared) {
				ready = append(ready, &files[i])
			} else {
				p.later(rulesSettle)
			}
		}
	}
	made, err := to.apply(lane.Urgent, "", func(plan *folder.Plan) error {
		for _, e := range ready {
			w := writes[e]
			w.Base = &Entry{}
			if err := plan.Put(e.Path, w); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		res.Receipts = append(res.Receipts, made.Receipts...)
		_, err = waitForAll(context.WithoutCancel(ctx), p.shared, made, replica.Saved, 0)
	}
	for i := 0; i < len(ready) && err == nil; i++ {
		_, err = from.apply(lane.Urgent, "", func(plan *folder.Plan) error { return removeIfStill(plan, ready[i].Path, ready[i]) })
	}
	return errors.Join(failed, err)
}
