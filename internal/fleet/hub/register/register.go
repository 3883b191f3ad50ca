// Package register keeps an organisation's notices: who its admins are, which of
// them and of its hubs are revoked, and who is enrolled until when.
//
// Every hub and every admin holds them all. They merge by union, and each answer
// is a function of the set, so no copy that is old can undo anything. A rotation of
// the root key closes the set of what the earlier keys have signed.
package register

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pace"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// A Register is safe for concurrent use, and several processes may share its
// directory. Reading it never waits for the disk.
type Register struct {
	// Entered, if it is set before the first use, is told of each notice that is new to the home.
	Entered func(*org.Notice)
	// Offering, likewise, is called before Sync hands a hub some notices.
	Offering func(context.Context, *wire.Caller, [][]byte) error

	root org.Key

	changed chan struct{}

	saving chan struct{} // full while the shelf is in use
	shelf  shelf

	mu        sync.RWMutex
	unsaved   [][]byte
	authority authority
	contents
}

// contents are the notices that count, and all that follows from them.
type contents struct {
	notices map[org.NoticeID]held
	ids     ids
	lists   lists
	roll    roll
	quotas  quotas

	closings        closings
	closingsChanged bool                  // since the notices were last judged by them
	void            map[org.NoticeID]bool // the grants that they leave out
}

func newContents() contents {
	return contents{
		notices: map[org.NoticeID]held{}, lists: newLists(), roll: newRoll(), quotas: newQuotas(),
		closings: closings{}, void: map[org.NoticeID]bool{},
	}
}

// Open reads the register in a home, and makes one if there is none.
func Open(home disk.FS, root org.Key) (*Register, error) {
	r := &Register{
		root: root, changed: make(chan struct{}, 1), saving: make(chan struct{}, 1), shelf: shelf{home, map[string]bool{}},
		authority: authority{newest: &org.HubList{Root: root}}, contents: newContents(),
	}
	return r, r.Refresh()
}

// Refresh reads what other processes have saved.
func (r *Register) Refresh() error {
	r.saving <- struct{}{}
	defer func() { <-r.saving }()
	var saved []held
	err := r.shelf.read(func(n held) { saved = append(saved, n) })
	r.mu.Lock()
	defer r.mu.Unlock()
	r.follow(saved)
	for _, n := range saved {
		if r.authority.keeps(n.Notice) {
			r.add(n.Notice, n.heard)
		}
	}
	r.followClosings()
	return err
}

// Take verifies some notices, and returns once the valid ones are durable. They
// take effect even if they cannot be saved.
func (r *Register) Take(notices ...[]byte) error { return errors.Join(r.enter(notices...), r.Save()) }

// TakeOffered is Take for an admin's notices. They may have yet to hear what a rotation has
// superseded, which must not hold up their work.
func (r *Register) TakeOffered(notices ...[]byte) error {
	err := r.enter(notices...)
	if errors.Is(err, org.ErrOldRoot) {
		err = nil
	}
	return errors.Join(err, r.Save())
}

// enter is Take without the wait for the disk.
func (r *Register) enter(notices ...[]byte) (err error) {
	var verified []held
	for _, data := range notices {
		if r.get(org.IDOfNotice(data)) != nil {
			continue
		}
		n, bad := org.ParseNotice(data)
		if bad != nil || n.Root() != r.root {
			err = cmp.Or(bad, errors.New("a notice is another organisation's"))
			continue
		}
		verified = append(verified, held{n, time.Now().Unix()})
	}
	var news []*org.Notice
	r.mu.Lock()
	r.follow(verified)
	for _, n := range verified {
		if !r.authority.admits(n.Notice) {
			err = cmp.Or(err, org.ErrOldRoot)
		} else if r.add(n.Notice, n.heard) {
			r.unsaved, news = append(r.unsaved, n.Marshal()), append(news, n.Notice)
		}
	}
	r.followClosings()
	r.mu.Unlock()
	for _, n := range news {
		if r.Entered != nil {
			r.Entered(n)
		}
	}
	return err
}

func (r *Register) add(n *org.Notice, heard int64) (news bool) {
	if r.notices[n.ID].Notice != nil {
		return false
	}
	r.notices[n.ID], r.ids.added = held{n, heard}, append(r.ids.added, n.ID)
	pace.Poke(r.changed)
	if r.closings.voids(n) {
		r.void[n.ID] = true
		return true
	} else if n.Kind == org.Closed {
		r.closings.add(n)
		r.closingsChanged = true
	}
	r.lists.add(n)
	r.quotas.add(n)
	r.roll.add(n, heard)
	return true
}

// Save writes all that is unsaved together, so callers that wait share a sync.
func (r *Register) Save() error {
	r.saving <- struct{}{}
	defer func() { <-r.saving }()
	r.mu.RLock()
	unsaved := r.unsaved
	r.mu.RUnlock()
	for part := range slices.Chunk(unsaved, noticesInFile) {
		if err := r.shelf.write(batch{Heard: time.Now().Unix(), Notices: part}); err != nil {
			return fmt.Errorf("save the register: %w", err)
		}
		r.mu.Lock()
		r.unsaved = r.unsaved[len(part):]
		r.mu.Unlock()
	}
	return nil
}

func (r *Register) get(id org.NoticeID) *org.Notice {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.notices[id].Notice
}

// Notices returns them all, in the order of Compare.
func (r *Register) Notices() []*org.Notice {
	r.mu.RLock()
	defer r.mu.RUnlock()
	notices := make([]*org.Notice, 0, len(r.notices))
	for _, n := range r.notices {
		notices = append(notices, n.Notice)
	}
	slices.SortFunc(notices, Compare)
	return notices
}

// Compare orders notices by date, in the same way everywhere.
func Compare(a, b *org.Notice) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Kind, b.Kind), bytes.Compare(a.ID[:], b.ID[:]))
}

// Changed wakes one receiver when a notice has been added.
func (r *Register) Changed() <-chan struct{} { return r.changed }
