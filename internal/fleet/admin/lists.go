package admin

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// hubLists follows the organisation's hub list, and in the root key's home signs the next.
type hubLists struct {
	self       *credentials
	placements placements

	following sync.Mutex
	followed  listState

	mu    sync.Mutex
	list  *org.HubList
	rival uint64 // the highest serial that two lists are known to share
}

// Hubs returns the newest list known.
func (h *hubLists) Hubs() *org.HubList {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.list
}

// learn takes a hub list that a hub has sent.
func (h *hubLists) learn(data []byte) {
	if list, err := org.ParseHubList(data); err == nil {
		h.adopt(list)
	}
}

// adopt keeps a list's revocations, and the list if it is newer. What cannot be
// saved is learnt again next time.
func (h *hubLists) adopt(list *org.HubList) {
	h.self.register.Note(list)
	_ = h.self.register.Save()
	allowed := h.self.register.Allows(list)
	if allowed && list.Replaces(h.Hubs()) {
		_ = h.self.home.saveHubs(list)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if allowed && list.Replaces(h.list) {
		h.list = list
	} else if list.Descends(h.list) && list.Serial >= h.list.Serial && !bytes.Equal(list.Marshal(), h.list.Marshal()) {
		h.rival = max(h.rival, list.Serial)
	}
}

func (h *hubLists) tell(ctx context.Context, hub *wire.Caller) (*wire.Done, error) {
	return &wire.Done{}, h.syncNotices(ctx, hub)
}

// syncNotices leaves the same notices here and on a hub, and the list that they call for.
func (h *hubLists) syncNotices(ctx context.Context, hub *wire.Caller) error {
	if err := errors.Join(h.self.register.Refresh(), h.self.register.Sync(ctx, hub)); err != nil {
		return err
	}
	synced := h.self.register.Sum()
	if amended, err := h.follow(); err != nil || !amended && h.self.register.Sum() == synced {
		return err
	}
	return h.self.register.Sync(ctx, hub)
}

// A listState is all on which the list that the register calls for depends.
type listState struct {
	register org.NoticeID
	list     *org.HubList
	rival    uint64
}

func (h *hubLists) state() listState {
	sum := h.self.register.Sum()
	h.mu.Lock()
	defer h.mu.Unlock()
	return listState{sum, h.list, h.rival}
}

// follow adopts the register's lists, and amends the last, unless nothing has changed since it did so.
func (h *hubLists) follow() (amended bool, err error) {
	h.following.Lock()
	defer h.following.Unlock()
	before := h.state()
	if before == h.followed {
		return false, nil
	}
	for _, change := range h.self.register.Changes() {
		h.adopt(change.List)
	}
	amended, err = h.amend()
	if err == nil {
		h.followed = before
	}
	return amended, err
}

// offer gives a hub the notices, and then a list.
func (h *hubLists) offer(ctx context.Context, hub *wire.Caller, list *org.HubList) error {
	err := h.self.register.Sync(ctx, hub)
	if err == nil {
		_, err = wire.Call[wire.Done](ctx, hub, &wire.Hubs{List: list.Marshal()})
	}
	return err
}

// amend signs a list that has all that the root key has ever said, if this is the
// root key's home and the current list does not.
func (h *hubLists) amend() (amended bool, err error) {
	if !h.self.hasRoot || !h.draftAfter(h.Hubs()).stale {
		return false, nil
	}
	next, err := h.relist(func(d *draft) error {
		if !d.stale { // The link to another hub was quicker.
			return errNothingToAmend
		}
		return nil
	})
	if errors.Is(err, errNothingToAmend) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	h.adopt(next)
	return true, nil
}

func (h *hubLists) draftAfter(last *org.HubList) *draft {
	d := &draft{last: last}
	d.HubList, d.stale = h.self.register.Amend(last)
	h.mu.Lock()
	defer h.mu.Unlock()
	d.stale, d.Serial = d.stale || h.rival >= last.Serial, max(d.Serial, h.rival+1)
	return d
}

// relist signs and saves the next list, with a notice of what edit changed.
func (h *hubLists) relist(edit func(*draft) error) (next *org.HubList, err error) {
	err = h.self.home.locked(func() error {
		k, err := h.self.rootKeys()
		if err == nil {
			next, err = h.signNext(k, edit)
		}
		return err
	})
	return next, err
}

// signNext is relist for a caller that has locked the home.
func (h *hubLists) signNext(k *keys, edit func(*draft) error) (*org.HubList, error) {
	d, err := h.newDraft(k)
	if err != nil {
		return nil, err
	} else if err := edit(d); err != nil {
		return nil, err
	}
	next, err := d.Sign(k.roots()...)
	if err != nil {
		return nil, err
	} else if err := h.self.register.Take(append(h.closings(d, next, k), d.change.SignAsRoot(next, k.roots()...))...); err != nil {
		return nil, err
	}
	_ = disk.WriteFile(h.self.home.dir, hubsFile, next.Marshal()) // The notice has the list, so the change stands.
	return next, nil
}

// closings returns the notices that close the grants of the admins whom a draft revokes.
func (h *hubLists) closings(d *draft, next *org.HubList, k *keys) (notices [][]byte) {
	for _, admin := range d.closing {
		for _, part := range h.self.register.Closing(admin, d.change.Time) {
			notices = append(notices, part.SignAsRoot(next, k.roots()...))
		}
	}
	return notices
}

// newDraft begins the list that follows the one in the home, which the caller has locked.
func (h *hubLists) newDraft(k *keys) (*draft, error) {
	last, err := ReadHubs(string(h.self.home.dir))
	if err := errors.Join(err, h.self.register.Refresh()); err != nil {
		return nil, err
	}
	d := h.draftAfter(last)
	d.root, d.change = k.current(), org.Statement{Kind: org.Relisted, Time: time.Now().Unix(), Salt: []byte(rand.Text())}
	return d, nil
}

// accepts reports whether a hub's copy counts towards accepting an eviction. Under
// the hub policy only the keepers' do, since it is they who erase the share.
func (h *hubLists) accepts(id circle.ID, addr string) bool {
	return !h.self.register.Policy().NeedsHub() || h.keeps(id, addr)
}

// keeps reports whether a hub is one of a circle's keepers.
func (h *hubLists) keeps(id circle.ID, addr string) bool {
	list := h.Hubs()
	return slices.ContainsFunc(keepers.First(h.placements.order(list, id)), func(place uint8) bool { return list.Hubs[place].Addr == addr })
}

// placements remembers circles' orders of the hubs, which cost a hash for each.
type placements struct {
	mu     sync.Mutex
	list   *org.HubList
	orders map[circle.ID][]uint8
}

func (p *placements) order(list *org.HubList, id circle.ID) []uint8 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.list != list {
		p.list, p.orders = list, map[circle.ID][]uint8{}
	}
	if p.orders[id] == nil {
		p.orders[id] = keepers.Order(list, id)
	}
	return p.orders[id]
}
