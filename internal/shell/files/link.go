package files

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/pace"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/ignored"
)

// LinkOptions qualify a Link.
type LinkOptions struct {
	// To, if set, is the directory that the new name's path starts from.
	To *folder.DirID
	// Ended, if set, reports whether the program that makes the link has ended.
	Ended func() bool
}

// Link gives the file or link at from another name on this device, by the rules of link(2). If only
// one of the two is ignored, the new one is a copy: what is written to an ignored name must never be sent.
func (f *Folder) Link(ctx context.Context, from, to string, opts LinkOptions) (Result, error) {
	return f.writing(ctx, "link "+from+" as", to, func() (res Result, err error) {
		err = f.ignored.Link(f.move(from, to, opts.To), func(src, dst ignored.Place, sendLater bool) (err error) {
			if src.Side == dst.Side && !sendLater {
				res, err = f.at(src).apply(lane.Urgent, to, func(p *folder.Plan) error { return p.Link(from, to, &dst.Dir) })
				return err
			}
			res, err = f.at(dst).copyFrom(f.at(src), from, to)
			if err == nil && sendLater {
				f.linksOut.add(linkOut{res.Entry.File, opts.Ended, f.shared.r.Now().Add(linkPatience)})
			}
			return err
		})
		return res, err
	})
}

// copyFrom makes a new file of one on either side.
func (l *layer) copyFrom(source *layer, from, to string) (Result, error) {
	lease := source.lease()
	defer lease.Release()
	e, err := inTree(source, func(t *folder.Tree) (Entry, error) { return source.pinExisting(t, lease, from) })
	if err != nil || e.IsDir() || e.Kind == folder.Stub {
		return Result{}, cmp.Or(err, error(syscall.ENOENT))
	}
	w := folder.Write{Content: e.Content, Target: e.Target(), Attrs: ignored.AttrsOf(&e), Exclusive: true}
	release, err := l.takeIn(lease, &w)
	defer release()
	if err != nil {
		return Result{}, err
	}
	return l.apply(lane.Urgent, to, func(p *folder.Plan) error { return p.Put(to, w) })
}

// PartYoung is called before a write to linked names, some of which the rules may be about to take. It parts
// from the rest those that the rules already cover. contested says that the file has a writer already, whose bytes
// could not be told from the next one's later. It then also parts a name that has replaced a file of a copy.
func (f *Folder) PartYoung(links *folder.Links, contested bool) error {
	if links == nil {
		return nil
	}
	var young []Entry
	err := f.shared.view(func(t *folder.Tree) error {
		for _, name := range links.Names {
			e, _ := t.At(name.Parent).Lookup(name.Name) // An ignored name is not there.
			if e.File == name.File && f.shared.r.Withholds(e.Dot) {
				young = append(young, e)
			}
		}
		return nil
	})
	contested = contested && len(young) < links.Count()
	young = slices.DeleteFunc(young, func(e Entry) bool {
		return (!contested || e.Version.Replaces == nil) && !f.ignored.Covers(folder.Link{Parent: e.Parent, Name: e.Name})
	})
	if len(young) == links.Count() {
		return err
	}
	for i := 0; i < len(young) && err == nil; i++ {
		name := young[i].Name
		_, err = f.In(young[i].Parent).shared.apply(lane.Urgent, name, func(p *folder.Plan) error { return p.Part(name, links) })
		if errors.Is(err, syscall.ENOENT) { // The rules have just taken it.
			err = nil
		}
	}
	return err
}

// ln -f and rsync link a file under a temporary name, and then rename that. So a link from an ignored file to
// a name that no rule covers stays ignored until its program has ended, or has had linkPatience to rename it.
const (
	linkPatience = 10 * time.Second
	linkPoll     = 100 * time.Millisecond
)

// A linkOut is such a link.
type linkOut struct {
	file  folder.FileID
	ended func() bool
	due   time.Time
}

type linksOut struct {
	wake chan struct{}

	sending sync.Mutex
	mu      sync.Mutex
	waiting []linkOut
}

func (q *linksOut) add(links ...linkOut) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting = append(q.waiting, links...); len(q.waiting) > 0 {
		pace.Poke(q.wake)
	}
}

// sendLinksOut sends the links that are due, or all, unless the rules cover the names that they now have.
func (f *Folder) sendLinksOut(ctx context.Context, all bool) (failed error) {
	q := f.linksOut
	q.sending.Lock()
	defer q.sending.Unlock()
	q.mu.Lock()
	links := q.waiting
	q.waiting = nil
	q.mu.Unlock()
	q.add(slices.DeleteFunc(links, func(l linkOut) bool {
		if !all && f.shared.r.Now().Before(l.due) && (l.ended == nil || !l.ended()) {
			return false
		}
		names, err := f.NamesOf(ctx, l.file)
		for _, at := range names {
			_, _, err = f.In(at.Parent).Unignore(ctx, at.Name)
		}
		failed = cmp.Or(failed, err)
		return ctx.Err() == nil // or else only this caller has given up
	})...)
	return failed
}

func (f *Folder) runLinksOut(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.linksOut.wake:
		}
		if pace.Sleep(ctx, linkPoll) {
			_ = f.sendLinksOut(ctx, false) // `status` names what stays.
		}
	}
}
