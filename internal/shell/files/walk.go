package files

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/unit"
)

// Walk calls fn with what is under path, parents first, or with path itself if that is no
// directory. fn may use the folder, which may change from one directory to the next.
// It fails with ErrBusy if other walks hold too many entries, and have all stalled.
func (f *Folder) Walk(ctx context.Context, path string, recursive bool, fn func(Entry, Presence) error) error {
	return (&walker{ctx: ctx, f: f, recursive: recursive, fn: fn}).walk(path)
}

// WalkToCopy is a recursive Walk that gives each unit in one of its states, though a program is at work in it.
// It first waits for the changes that are about to replace files. If one cannot come, it fails after the rest.
func (f *Folder) WalkToCopy(ctx context.Context, path string, fn func(Entry, Presence) error) error {
	outdated := f.awaitCurrent(ctx, path)
	return cmp.Or((&walker{ctx: ctx, f: f, recursive: true, toCopy: true, fn: fn}).walk(path), outdated)
}

// awaitCurrent has a reader's wait for each outdated or unlisted file under path. It leaves other failures to the caller's walk.
func (f *Folder) awaitCurrent(ctx context.Context, path string) error {
	if f.readyAt(path, folder.Subtree)(ctx) != nil || !f.shared.r.AwaitsEdits() {
		return nil
	}
	_ = f.shared.r.AwaitUnlistedUnder(ctx, f.shared.dir, path) // The walk meets any failure again.
	var outdated []error
	_ = (&walker{ctx: ctx, f: f, recursive: true, bare: true, fn: func(e Entry, _ Presence) error {
		_ = f.readyFor(e.Path, true)(ctx) // Stat meets any failure again.
		if _, err := f.Stat(ctx, e.Path); errors.Is(err, replica.ErrCatchingUp) {
			outdated = append(outdated, err)
		}
		return ctx.Err()
	}}).walk(path)
	return errors.Join(outdated...)
}

// WalkAsHeld is Walk, but takes a directory that a full disk keeps out of date as it is here.
func (f *Folder) WalkAsHeld(ctx context.Context, path string, recursive bool, fn func(Entry, Presence) error) error {
	return (&walker{ctx: ctx, f: f, recursive: recursive, asHeld: true, fn: fn}).walk(path)
}

func (w *walker) walk(path string) error {
	top, err := w.f.Stat(w.ctx, path)
	if err != nil {
		return err
	}
	w.awaiting = sync.OnceValue(w.f.shared.r.AwaitingPinned)
	if top.IsDir() {
		return w.enter(&top)
	}
	return w.visit([]Entry{top})
}

type walker struct {
	ctx       context.Context
	f         *Folder
	recursive bool
	toCopy    bool
	asHeld    bool // it passes over replica.ErrStarved
	bare      bool // fn needs no Presence
	fn        func(Entry, Presence) error
	awaiting  func() map[folder.DirID]bool
	held      int // the room that it has of f.listings, whose lock guards this
}

// list returns a directory's entries, and the room that it has taken for them. It holds none
// while it waits for that.
func (w *walker) list(dir *Entry) (entries []Entry, room int, err error) {
	list := func() ([]Entry, error) {
		in := w.f.In(dir.Dir) // by id, so that a rename meanwhile does no harm
		entries, err := in.List(w.ctx, "")
		if w.asHeld && errors.Is(err, replica.ErrStarved) {
			entries, err = in.listAfter(w.ctx, in.readyAt("", folder.OneName), "")
		}
		return entries, cmp.Or(errors.Unwrap(err), err)
	}
	entries, err = list()
	if room = len(entries); w.f.listings.take(w, room) == nil {
		return entries, room, err
	} else if err := w.f.listings.await(w.ctx, w, room); err != nil {
		return nil, 0, err
	}
	entries, err = list()
	return entries, room, err
}

func (w *walker) enter(dir *Entry) error {
	if w.toCopy && w.f.KindOf(dir) != unit.None {
		entries, _, err := w.f.listUnit(w.ctx, dir)
		for i := 0; i < len(entries) && err == nil; i++ {
			err = w.fn(entries[i], Presence{})
		}
		return err
	}
	entries, room, err := w.list(dir)
	defer w.f.listings.give(w, room)
	if err != nil {
		return pathError("list", dir.Path, err)
	}
	for i := 0; i < len(entries) && dir.Path != ""; i++ {
		e := &entries[i]
		if e.Path = dir.Path + "/" + e.Path; e.ConflictOf != "" {
			e.ConflictOf = dir.Path + "/" + e.ConflictOf
		}
	}
	return w.visit(entries)
}

func (w *walker) visit(entries []Entry) error {
	const perLock = 1024
	for part := range slices.Chunk(entries, perLock) {
		where := make([]Presence, len(part))
		err := w.f.shared.r.View(func(*folder.Tree) {
			for i := 0; i < len(part) && !w.bare; i++ {
				where[i] = w.f.shared.presence(&part[i])
			}
		})
		for i := 0; i < len(part) && err == nil; i++ {
			if where[i].Pinned && part[i].IsDir() {
				where[i].Local = !w.awaiting()[part[i].Dir]
			}
			w.f.listings.step(w)
			if err = w.fn(part[i], where[i]); err == nil && w.recursive && part[i].IsDir() {
				err = w.enter(&part[i])
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
