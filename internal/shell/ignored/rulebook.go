package ignored

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/pace"
	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/storage/store"
)

const (
	cachedRules = 64
	// fetchPatience is how long a write waits for rules whose content is on its way.
	fetchPatience = 2 * time.Second
	// dirsPerLock is how many directories are looked at in one hold of a replica's lock.
	dirsPerLock = 64
)

var (
	errAwaited = errors.New("it has yet to reach this device")
	errDamaged = errors.New("it is damaged")
)

// A rulebook reads the folder's rules files, knows where they all are, and has a cache keep them.
type rulebook struct {
	sides *sides
	wake  chan struct{}
	// searched is closed once dirs has the rules files from before the rulebook began to watch.
	searched chan struct{}
	// ruled is set, and known closed, once the folder is known to have or have had rules.
	ruled atomic.Bool
	known chan struct{}
	// setAside has the directories in which a file has just come to asideName.
	setAside vacancies

	mu       sync.Mutex
	compiled map[string]ignore.Rules   // by the keys of their levels
	dirs     map[folder.DirID]struct{} // the shared directories that have had a rules file
	linked   map[string]bool           // the names that their links lead through
}

func newRulebook(s *sides) *rulebook {
	return &rulebook{
		sides: s, wake: make(chan struct{}, 1), searched: make(chan struct{}), known: make(chan struct{}),
		compiled: map[string]ignore.Rules{}, dirs: map[folder.DirID]struct{}{},
	}
}

// in returns the rules for the entries of a directory, which need not exist.
func (b *rulebook) in(dir string) ignore.Rules { return b.within(dir, fetchPatience) }

// within is in, with a bound on the wait for a peer.
func (b *rulebook) within(dir string, patience time.Duration) ignore.Rules {
	levels, _ := b.levels(dir) // It is for callers that decide nothing for good.
	return b.compile(levels, patience)
}

// arrived is in, for a choice that lasts. It fails while any of the rules may have yet to arrive.
func (b *rulebook) arrived(dir string) (ignore.Rules, error) {
	levels, err := b.levels(dir)
	if err != nil {
		return ignore.Rules{}, err
	}
	rules := b.compile(levels, fetchPatience)
	if rules.Awaited() {
		return rules, replica.ErrCatchingUp
	}
	return rules, nil
}

// levels returns the rules files that apply in a directory, and why there may be more.
func (b *rulebook) levels(dir string) (levels []level, err error) {
	err = b.sides.view(func(t trees) error {
		if levels = t.levels(dir, b.saving); levels == nil && !b.ruled.Load() {
			return nil
		} else if b.sides.shared.Returning() {
			return replica.ErrCatchingUp
		}
		return b.doubt(dir, levels)
	})
	return levels, err
}

// doubt says why a rules file of a directory, or what its link leads to, may be about to
// appear or to change. It needs the shared replica's lock.
func (b *rulebook) doubt(dir string, levels []level) (err error) {
	paths := []string{ignore.FileName}
	for _, above := range lineage(dir) {
		paths = append(paths, path.Join(above, ignore.FileName))
	}
	for i := range levels {
		paths = append(paths, levels[i].via...)
	}
	for i := 0; i < len(paths) && err == nil; i++ {
		err = b.sides.shared.DoubtAt(folder.DirID{}, paths[i], folder.OneName)
	}
	return err
}

func (b *rulebook) compile(levels []level, patience time.Duration) ignore.Rules {
	if levels == nil {
		return ignore.Rules{}
	}
	var key []byte
	for i := range levels {
		key = levels[i].appendKey(key)
	}
	b.mu.Lock()
	rules, ok := b.compiled[string(key)]
	if b.mu.Unlock(); ok {
		return rules
	}

	decoded, whole := make([]ignore.Level, len(levels)), true
	for i, l := range levels {
		decoded[i] = ignore.Level{Dir: l.dir, Via: l.via}
		for j := range l.sources {
			text, _, err := b.read(&l.sources[j], patience)
			decoded[i].Texts, decoded[i].Unread = append(decoded[i].Texts, text), decoded[i].Unread || err != nil
			decoded[i].Awaited = decoded[i].Awaited || errors.Is(err, errAwaited)
			whole = whole && err == nil
		}
	}
	if rules = ignore.Compile(decoded); whole {
		b.mu.Lock()
		defer b.mu.Unlock()
		if len(b.compiled) >= cachedRules {
			clear(b.compiled)
		}
		b.compiled[string(key)] = rules
	}
	return rules
}

// read is ignore.Decode of a source. With no patience, it asks no peer.
func (b *rulebook) read(from *source, patience time.Duration) (text []byte, flaw string, err error) {
	if from.err != nil {
		return nil, "", from.err
	} else if from.Content.Size > ignore.MaxSize {
		return nil, "", ignore.ErrTooLarge
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	r := b.sides.replica(Side(from.Ignored))
	lease := r.Lease(lane.Urgent).Until(ctx)
	defer lease.Release()
	var data []byte
	if err = r.View(func(*folder.Tree) { lease.PinEntry(&from.Entry) }); err == nil {
		reader := content.NewReader(lease, from.Content)
		defer reader.Close()
		data, err = io.ReadAll(io.NewSectionReader(reader, 0, from.Content.Size))
	}
	if err == nil {
		return ignore.Decode(data)
	} else if !from.Ignored && mayArrive(err) {
		return nil, "", errAwaited
	}
	return nil, "", errDamaged
}

// mayArrive reports whether a read failed only since the content has yet to be fetched.
func mayArrive(err error) bool {
	return errors.Is(err, replica.ErrNotHere) || errors.Is(err, replica.ErrCatchingUp) || errors.Is(err, context.DeadlineExceeded) || store.IsFull(err)
}

// changed is called with each shared entry that may have changed, under the replica's lock.
func (b *rulebook) changed(dir folder.DirID, name string) {
	if name != ignore.FileName && !b.ruled.Load() {
		return
	}
	if name == asideName {
		b.setAside.add([]vacancyKey{{dir: dir}}, Shared, b.sides.shared.Now())
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if name == ignore.FileName {
		b.expect()
		b.dirs[dir] = struct{}{}
	}
	if name == ignore.FileName || b.linked[name] {
		pace.Poke(b.wake)
	}
}

func (b *rulebook) saving(dir folder.DirID) bool {
	_, ok := b.setAside.find(b.sides.shared.Now(), vacancyKey{dir: dir})
	return ok
}

func (b *rulebook) expect() {
	if !b.ruled.Swap(true) {
		close(b.known)
	}
}

// none reports whether the device has looked for rules, and knows of none.
func (b *rulebook) none() bool {
	select {
	case <-b.searched:
		return !b.ruled.Load()
	default:
		return false
	}
}

// run finds the rules files, and then has the replica keep their content until ctx ends.
func (b *rulebook) run(ctx context.Context) {
	if b.search(ctx) != nil {
		return
	}
	close(b.searched)
	for {
		select {
		case <-ctx.Done():
			return
		case <-b.wake:
			b.keep()
		}
	}
}

func (b *rulebook) search(ctx context.Context) error {
	var dirs []folder.DirID
	err := b.sides.shared.View(func(t *folder.Tree) { dirs = t.DirIDs() })
	for part := range slices.Chunk(dirs, dirsPerLock) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			break
		}
		err = b.sides.shared.View(func(t *folder.Tree) {
			for _, dir := range part {
				if versionsAt(t.At(dir), ignore.FileName, Shared) != nil {
					b.changed(dir, ignore.FileName)
				}
			}
		})
	}
	return err
}

// all returns the level of each shared directory that has a rules file.
func (b *rulebook) all() map[folder.DirID]level {
	b.mu.Lock()
	dirs := slices.Collect(maps.Keys(b.dirs))
	b.mu.Unlock()
	levels := map[folder.DirID]level{}
	for part := range slices.Chunk(dirs, dirsPerLock) {
		_ = b.sides.view(func(t trees) error { // A device that has stopped has no rules to speak of.
			for _, id := range part {
				if dir, shown, _ := t.shared.DirPath(id); shown {
					if l := t.level(dir, &Entry{Meta: folder.Meta{Kind: folder.Dir, Dir: id}}, &Entry{}, b.saving); l.sources != nil {
						levels[id] = l
					}
				}
			}
			return nil
		})
	}
	return levels
}

func (b *rulebook) keep() {
	var files []folder.FileID
	linked := map[string]bool{}
	for _, l := range b.all() {
		for _, name := range l.via {
			linked[path.Base(name)] = true
		}
		for i := range l.sources {
			if s := &l.sources[i]; !s.Ignored && s.Content.Size <= ignore.MaxSize {
				files = append(files, s.File)
			}
		}
	}
	b.sides.shared.Pins().Keep(files)
	b.mu.Lock()
	defer b.mu.Unlock()
	if !maps.Equal(linked, b.linked) {
		b.linked = linked
		pace.Poke(b.wake) // One of the new names may have changed unnoticed.
	}
}
