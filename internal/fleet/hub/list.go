package hub

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/hub/register"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// listFile keeps the newest hub list that a hub has heard of, from anyone. The
// revocations of every list, new or old, go to the register.
//
// Both take effect at once, and are saved afterwards. They come on the connections that
// bring evictions too, which a disk that hangs must not hold up.
type listFile struct {
	fsys     disk.FS
	register *register.Register
	log      *slog.Logger
	unsaved  chan struct{} // the list or the register has changed

	saving chan struct{} // full while saved is in use
	saved  *org.HubList

	mu      sync.Mutex
	list    *org.HubList
	changed chan struct{}
}

func openListFile(fsys disk.FS, configured *org.HubList, r *register.Register, log *slog.Logger) (*listFile, error) {
	f := &listFile{
		fsys: fsys, register: r, log: log, list: configured,
		unsaved: make(chan struct{}, 1), saving: make(chan struct{}, 1), changed: make(chan struct{}),
	}
	if configured.IsPersonal() { // It never changes, so needs no file.
		f.saved = configured
		return f, nil
	}
	data, err := disk.ReadFile(fsys, listName)
	if errors.Is(err, fs.ErrNotExist) {
		r.Note(configured)
		return f, f.save()
	} else if err != nil {
		return nil, err
	}
	switch f.saved, err = org.ParseHubList(data); {
	case err != nil:
		return nil, fmt.Errorf("the home's %w; a hub can start from an empty home", err)
	case f.saved.Root != configured.Root:
		return nil, fmt.Errorf("this home belongs to a hub of another organisation, %q: choose another with --home", f.saved.Org)
	case !configured.Descends(f.saved) && !f.saved.Descends(configured):
		return nil, errors.New("this home has followed another rotation of the root key than the configuration has: start the hub from an empty home")
	case !configured.Replaces(f.saved) || !r.Allows(configured):
		f.list = f.saved
	}
	r.Note(configured)
	r.Note(f.saved)
	r.Inherit(f.saved)
	return f, f.save()
}

// save returns once the register and the list are durable.
func (f *listFile) save() error {
	f.saving <- struct{}{}
	defer func() { <-f.saving }()
	list := f.get()
	if err := f.register.Save(); err != nil || list == f.saved {
		return err
	}
	if err := disk.WriteFile(f.fsys, listName, list.Marshal()); err != nil {
		return fmt.Errorf("save the hub list: %w", err)
	}
	f.saved = list
	return nil
}

// keepSaved saves each change, and once more when ctx ends.
func (f *listFile) keepSaved(ctx context.Context) {
	for last := false; !last; {
		select {
		case <-f.unsaved:
		case <-ctx.Done():
			last = true
		}
		if err := f.save(); err != nil {
			f.log.Error("a change is in effect, but not on disk", "err", err)
		}
	}
}

func (f *listFile) get() *org.HubList {
	list, _ := f.watch()
	return list
}

// watch returns the list, and a channel that closes when it is replaced.
func (f *listFile) watch() (*org.HubList, <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.list, f.changed
}

func (f *listFile) learn(data []byte) {
	if bytes.Equal(data, f.get().Marshal()) {
		return
	}
	if list, err := org.ParseHubList(data); err == nil {
		f.adopt(list)
	}
}

// catchUp adopts the newest list that has come in a notice.
func (f *listFile) catchUp() {
	for _, change := range slices.Backward(f.register.Changes()) {
		f.adopt(change.List)
	}
}

func (f *listFile) adopt(list *org.HubList) {
	defer pace.Poke(f.unsaved)
	f.register.Note(list)
	f.mu.Lock()
	defer f.mu.Unlock()
	if !list.Replaces(f.list) || !f.register.Allows(list) {
		return
	}
	f.log.Info("new hub list", "serial", list.Serial, "hubs", len(list.Hubs), "revoked_admins", len(list.RevokedAdmins()))
	close(f.changed)
	f.list, f.changed = list, make(chan struct{})
}

// awaitRivals has a hub that has just started hear the others before it takes a rotation from a
// caller's lists or notices. It cannot go back on one, and may have been down during another.
func (s *server) awaitRivals(ctx context.Context, signed ...[]byte) {
	rotates := func(data []byte) bool {
		list, _ := org.ParseHubList(data)
		if n, err := org.DecodeNotice(data); list == nil && err == nil {
			list = n.List
		}
		return list != nil && len(list.Rotations) > len(s.list.get().Rotations)
	}
	if time.Since(s.peers.began) < witnessWait && slices.ContainsFunc(signed, rotates) {
		s.peers.awaitWitnesses(ctx)
	}
}

// learnFromCaller takes a list that anyone may have sent.
func (s *server) learnFromCaller(data []byte) {
	s.awaitRivals(context.Background(), data)
	s.list.learn(data)
}

// exchangeLists leaves both ends with the newer of their hub lists. A device
// gives only a digest at first, and sends its list if it is sent another.
func (s *server) exchangeLists(c *wire.Conn, theirs []byte) {
	if bytes.Equal(theirs, wire.ListDigest(s.list.get())) {
		return
	}
	s.learnFromCaller(theirs)
	if ours := s.list.get().Marshal(); !bytes.Equal(ours, theirs) {
		c.Write(0, &wire.Hubs{List: ours})
	}
}

// followList acts on each new hub list until ctx ends.
func (s *server) followList(ctx context.Context) {
	for first := true; ; first = false {
		list, changed := s.list.watch()
		s.peers.follow()
		if !list.IsHub(org.KeyOf(s.key)) {
			s.log.Warn("this hub has been removed from the list; stop it once its devices have left")
		}
		if !first {
			s.peers.toAll(&wire.Hubs{List: list.Marshal()})
			s.store.tellDevices(list)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
