package files

import (
	"context"
	"errors"
	"io"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/git-pkgs/gitignore"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

// RulesName is the name of a file that says what to ignore in and below its directory.
const RulesName = ".lockboxignore"

const (
	maxRulesSize = 1 << 20
	cachedRules  = 64
	// diskPatience bounds the wait for new rules to be durable, which a full disk could make endless.
	diskPatience = 10 * time.Second
)

// rules are those in force in one directory.
type rules struct {
	matcher *gitignore.Matcher // nil if there are none
	// unread says that a file of rules cannot be read. It then matches everything,
	// since a file can be sent later but never taken back.
	unread bool
}

// match reports whether a new entry in the rules' directory is to be ignored. A file
// of rules is ignored only along with its directory.
func (r rules) match(name string, isDir bool) bool {
	if !isDir && path.Base(name) == RulesName {
		return parentOf(name) != "" && r.matcher != nil && r.matcher.MatchPath(parentOf(name), true)
	}
	return r.unread || r.matcher != nil && r.matcher.MatchPath(name, isDir)
}

// rulesCache has matchers by the places and versions of the files that they were made from.
type rulesCache struct {
	mu sync.Mutex
	of map[string]*gitignore.Matcher
}

func (c *rulesCache) get(key string) *gitignore.Matcher {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.of[key]
}

func (c *rulesCache) put(key string, m *gitignore.Matcher) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.of == nil || len(c.of) >= cachedRules {
		c.of = map[string]*gitignore.Matcher{}
	}
	c.of[key] = m
}

// rulesIn returns the rules for the entries of a directory, which need not exist.
func (o *Overlay) rulesIn(dir string) (r rules) {
	var found []Entry
	var versions []*folder.Version
	var saved *replica.Receipt
	var key strings.Builder
	lease := o.shared.Lease(lane.Urgent)
	err := o.shared.View(func(t *folder.Tree) {
		var at Entry
		for _, dir := range append([]string{""}, lineage(dir)...) {
			if dir != "" {
				if at, _ = t.At(at.Dir).Lookup(path.Base(dir)); !at.IsDir() {
					break
				}
			}
			if e, _ := t.At(at.Dir).Lookup(RulesName); e.Kind == folder.File {
				e.Path = dir
				found = append(found, e)
				key.WriteString(dir + "\x00" + string(e.ID[:]))
			}
		}
		if r.matcher = o.rules.get(key.String()); r.matcher == nil {
			for i := range found {
				lease.Pin(found[i].Content)
				if o.shared.Has(found[i].Version) {
					versions = append(versions, found[i].Version)
				}
			}
			saved = o.shared.ReceiptFor(versions...)
		}
	})
	if err != nil || found == nil || r.matcher != nil {
		return r // After an error, the change that follows fails too.
	}
	ctx, cancel := context.WithTimeout(context.Background(), writePatience)
	defer cancel()
	defer lease.Until(ctx).Release()
	r.matcher = gitignore.New("")
	for i := range found {
		lease.PinEntry(&found[i])
		text, err := readRules(lease, found[i].Content)
		r.matcher.AddPatterns(text, found[i].Path)
		r.unread = r.unread || err != nil
	}
	// The two sides reach the disk apart. If a power cut kept a file and took its rules,
	// the next start would publish it.
	brief, cancel := context.WithTimeout(context.Background(), diskPatience)
	defer cancel()
	if _, err := o.shared.Wait(brief, saved, replica.Saved); r.unread || err != nil {
		o.publisher.later(retryDelay)
	} else {
		o.rules.put(key.String(), r.matcher)
	}
	return r
}

// search looks for rules that were there before the overlay began to watch.
func (o *Overlay) search(ctx context.Context) {
	const perLock = 64
	var dirs []folder.DirID
	err := o.shared.View(func(t *folder.Tree) { dirs = t.DirIDs() })
	for part := range slices.Chunk(dirs, perLock) {
		if err != nil || ctx.Err() != nil || o.sawRules.Load() {
			return
		}
		err = o.shared.View(func(t *folder.Tree) {
			for _, dir := range part {
				if _, err := t.At(dir).Lookup(RulesName); err == nil {
					o.sawRules.Store(true)
				}
			}
		})
	}
	o.searched.Store(err == nil)
}

var errRulesTooLarge = errors.New("a file of rules is too large")

func readRules(from content.Store, ref content.Ref) ([]byte, error) {
	if ref.Size > maxRulesSize {
		return nil, errRulesTooLarge
	}
	r := content.NewReader(from, ref)
	defer r.Close()
	return io.ReadAll(io.NewSectionReader(r, 0, ref.Size))
}
