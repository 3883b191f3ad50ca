package device

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
	"lockbox/internal/shell/unlock"
	"lockbox/internal/storage/identity"
	"lockbox/internal/storage/sidecar"
)

// unlockPatience allows for a network that is coming up, or hubs in a storm.
const unlockPatience = 5 * time.Second

// ErrLocalPolicy reports an offline allowance for a home that needs none.
var ErrLocalPolicy = errors.New("this home unlocks without a hub already: an offline allowance is only for an organisation's `hub` policy")

// A Key opens one home, and asks nobody.
type Key struct {
	Local []byte       `json:"local"`           // from identity.Export
	Share *share.Share `json:"share,omitempty"` // under the hub policy
	Spell share.Spell  `json:"spell"`
	// Released says that the root key let a removed device unlock.
	Released bool `json:"released,omitempty"`
}

// Unlock gets a home's key from its local secret and, under the hub policy, its
// keepers. With offline set, it replaces the home's allowance with one of that
// length. It does not need the home's lock. The error may be an *unlock.Refusal.
func Unlock(ctx context.Context, cfg Config, offline *time.Duration) (*Key, error) {
	cfg = cfg.withDefaults()
	_, err := identity.Load(cfg.Disk, identity.KeysFile, cfg.Secret)
	key := &Key{Spell: share.NewSpell()}
	switch guarded, ok := errors.AsType[*identity.Guarded](err); {
	case ok:
		if key, err = cfg.fetchShare(ctx, guarded, offline); err == nil {
			break
		}
		if renewed := cfg.guardedKeys(identity.KeysFile); renewed != nil && !slices.Equal(renewed.Ticket, guarded.Ticket) {
			key, err = cfg.fetchShare(ctx, renewed, offline)
		}
	case errors.Is(err, fs.ErrNotExist):
		err = fmt.Errorf("%s: %w", cfg.Home, ErrNoDevice)
	case err == nil && offline != nil:
		err = ErrLocalPolicy
	}
	if err != nil {
		return nil, err
	}
	key.Local = identity.Export(cfg.Secret)
	return key, nil
}

// With returns a configuration that opens the home with a key.
func (c Config) With(key *Key) (_ Config, err error) {
	c.Secret, err = identity.Import(key.Local)
	c.Key = key
	return c, err
}

// fetchShare tries the hubs first even with an allowance, so that they have a
// record, and so that an evicted home hears of it. They get one whole round, so any
// link that could bring the share can bring a refusal.
func (c Config) fetchShare(ctx context.Context, g *identity.Guarded, offline *time.Duration) (*Key, error) {
	hubs, err := c.keepers(g.Home())
	if err != nil {
		return nil, err
	}
	allowance, err := c.allowed()
	if err != nil {
		return nil, err
	}
	key := &Key{Spell: share.NewSpell()}
	r := unlock.Request{Asker: g.Asker, Version: c.Version, Spell: key.Spell, Plea: wire.Plea{Ticket: g.Ticket}, Fits: g.Fits, Patience: unlockPatience}
	if next := c.nextKeys(); next != nil {
		r.Fits = func(s share.Share) bool { return g.Fits(s) || next.Fits(s) }
	}
	if log, err := sidecar.ReadLog(c.Disk, g.Home().Circle); err == nil { // Only a hub that has lost the circle needs it.
		r.Plea.Records = log.Since(nil)
	}
	if c.Phrase != nil {
		r.Owner = c.ownerKey
	}
	if offline != nil {
		r.Offline = *offline
		r.Noted = !(&home{Config: c}).isCopy(g.Home().Device) && (*offline == 0 || unlock.NoteAsking(c.Disk))
	} else if allowance != nil {
		r.Offline, r.Patience, r.Owner = min(allowance.Until.Sub(c.Now()), org.MaxAllowance), 0, nil
	}
	s, released, err := hubs.Fetch(ctx, r)
	refusal, _ := errors.AsType[*unlock.Refusal](err)
	switch {
	case err == nil && released:
		// A removed device serves no files, so its owner needs the home again, to join or export.
		err = c.allow(g.Asker, s, unlock.Allowance{Until: c.Now().Add(share.ReleaseLasts), Released: true})
	case err == nil && offline == nil:
	case err == nil && *offline == 0:
		err = unlock.Disallow(c.Disk)
	case err == nil:
		err = c.allow(g.Asker, s, unlock.Allowance{Until: c.Now().Add(*offline)})
	case allowance == nil:
	case refusal != nil && refusal.Barred() && !allowance.Released:
		err = errors.Join(err, unlock.Disallow(c.Disk))
	case offline == nil:
		released = allowance.Released
		s, err = allowance.Share(g.Asker)
	}
	key.Share, key.Released = &s, released
	return key, err
}

func (c Config) ownerKey() (ed25519.PrivateKey, error) {
	phrase, err := c.Phrase()
	if err != nil {
		return nil, err
	}
	return circle.OwnerKey(phrase)
}

// keepers returns the way to a home's hubs, for use while the device is not running.
func (c Config) keepers(home share.Home) (unlock.Hubs, error) {
	list, err := Hubs(c.Disk)
	if err == nil && list == nil {
		err = fmt.Errorf("the list of hubs is missing; copy the file %q from another member's home", hubsFile)
	}
	return hubsAt(c.Network, home, list, func(newer []byte) {
		_ = disk.WriteFileVia(c.Disk, hubsFile+rand.Text()+disk.TempSuffix, hubsFile, newer) // Or it is learnt again.
	}), err
}

// hubsAt starts from a list of hubs, and passes any newer one to learnt.
func hubsAt(network link.Network, home share.Home, list *org.HubList, learnt func([]byte)) unlock.Hubs {
	var mu sync.Mutex
	return unlock.Hubs{
		Network: network, Home: home,
		List: func() *org.HubList { mu.Lock(); defer mu.Unlock(); return list },
		Learn: func(data []byte) {
			mu.Lock()
			defer mu.Unlock()
			if newer := list.Successor(data); newer != nil {
				list = newer
				learnt(data)
			}
		},
	}
}

// unguard opens keys that need the share, which it fetches at most once.
func (h *home) unguard(g *identity.Guarded) (*identity.Keys, error) {
	if h.Key == nil || h.Key.Share == nil {
		key, err := h.fetchShare(context.Background(), g, nil)
		if err != nil {
			return nil, err
		}
		h.Key = key
	}
	if next := h.nextKeys(); next != nil && next.Fits(*h.Key.Share) {
		// Any allowance has just been made for the new share, and must stay.
		g = next
		if err := identity.Reseal(h.Disk, identity.NextFile, h.Secret, h.Secret); err != nil { // Release 0.3.0 moved a home without it.
			return nil, err
		} else if err := errors.Join(h.Disk.Rename(identity.NextFile, identity.KeysFile), h.Disk.SyncDir(path.Dir(identity.KeysFile))); err != nil {
			return nil, err
		}
	}
	return g.Open(*h.Key.Share)
}

// unguardJoining returns the keys of an unfinished join, or nil if their share is not to be had.
func (h *home) unguardJoining(g *identity.Guarded) *identity.Keys {
	keys, _ := h.unguardOther(g)
	return keys
}

// unguardOther opens keys that are not the home's present ones, with a share of their own.
func (h *home) unguardOther(g *identity.Guarded) (*identity.Keys, error) {
	hubs, err := h.keepers(g.Home())
	if err != nil {
		return nil, err
	}
	r := unlock.Request{Asker: g.Asker, Version: h.Version, Spell: share.NewSpell(), Plea: wire.Plea{Ticket: g.Ticket}, Fits: g.Fits}
	s, _, err := hubs.Fetch(context.Background(), r)
	if err != nil {
		return nil, err
	}
	return g.Open(s)
}

// sealed reports whether the disk holds no key that the local secret alone opens.
// An init or a join that was cut short may have left some.
func (h *home) sealed() bool {
	_, err := identity.Load(h.Disk, identity.KeysFile, h.Secret)
	_, guarded := errors.AsType[*identity.Guarded](err)
	names, err := h.Disk.List(path.Dir(identity.KeysFile))
	return guarded && err == nil && !h.hasSpares() && !slices.ContainsFunc(names, func(name string) bool {
		return strings.HasPrefix(name, path.Base(identity.JoiningFile))
	})
}

// A Locked is a home that is held without its keys, so that no other device starts in it.
type Locked struct {
	home *home
	who  share.Home
}

// Hold takes a home's lock, and opens nothing.
func Hold(cfg Config, who share.Home) (*Locked, error) {
	h, err := lockHome(cfg)
	return &Locked{h, who}, err
}

// Release gives the home up.
func (l *Locked) Release() { l.home.unlock() }

// Log returns the membership log, which is not secret. It is empty if it is lost.
func (l *Locked) Log() *circle.Log {
	log, err := sidecar.ReadLog(l.home.Disk, l.who.Circle)
	if err != nil {
		return circle.Empty(l.who.Circle)
	}
	return log
}

// OfflineUntil returns the end of the home's allowance, and erases one that has ended.
func (l *Locked) OfflineUntil() time.Time { return l.home.offlineUntil() }

func (h *home) offlineUntil() time.Time {
	switch allowance, err := h.allowed(); {
	case err != nil:
		h.Logger.Warn("cannot read or erase the offline allowance", "error", err)
		return h.Now() // The share may be there still.
	case allowance != nil:
		return allowance.Until
	}
	return time.Time{}
}

// Report gives the hubs the word that Device.Close could not deliver.
func (l *Locked) Report(ctx context.Context, word share.Signed[share.Locked]) error {
	return l.home.report(ctx, l.who, word)
}

func (h *home) report(ctx context.Context, who share.Home, word share.Signed[share.Locked]) error {
	hubs, err := h.keepers(who)
	if err != nil {
		return err
	}
	return hubs.Report(ctx, word)
}
