package device

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pace"
	"lockbox/internal/replica"
	"lockbox/internal/rules/adoption"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/client"
	"lockbox/internal/shell/hub/wire"
)

const (
	adoptionFile = "adoption"
	// swapPause follows a failure to swap adoptions with the hub.
	swapPause = 2 * time.Second
)

// Adoption returns the choice of a personal hub in a home, or nil if it has none. It needs
// neither the home's lock nor its secret.
func Adoption(home disk.FS) (*adoption.Adoption, error) {
	data, err := disk.ReadFile(home, adoptionFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return adoption.Parse(data)
}

// inheritAdoption leaves a home that enters a circle with the newer of its own choice and its
// sponsor's. The phrase has vouched for the sponsor, so that counts even if an earlier phrase signed it.
func (h *home) inheritAdoption(log *circle.Log, sponsors []byte) error {
	own, _ := Adoption(h.Disk) // One that does not parse counts as none.
	if own != nil && own.Circle != log.ID() {
		own = nil
	}
	if theirs, _ := adoption.Parse(sponsors); theirs != nil && theirs.Circle == log.ID() && !own.Replaces(theirs, log) {
		return disk.WriteFile(h.Disk, adoptionFile, sponsors)
	} else if own == nil {
		return disk.Discard(h.Disk, adoptionFile)
	}
	return nil
}

// adopter keeps the newest choice of a personal hub that a device has heard of.
type adopter struct {
	d       *Device
	changed chan struct{} // wakes the device's watch
	saving  sync.Mutex
	current atomic.Pointer[adoption.Adoption] // as on the disk; replaced under saving
	damaged bool                              // the file was, at the start
}

func (a *adopter) load(d *Device, id circle.ID) {
	a.d, a.changed = d, make(chan struct{}, 1)
	saved, err := Adoption(d.home.Disk)
	if a.damaged = err != nil; saved != nil && saved.Circle == id {
		a.current.Store(saved)
	}
}

// take keeps a choice if it is newer. An organisation's circle takes none.
func (a *adopter) take(offered *adoption.Adoption) error {
	a.saving.Lock()
	defer a.saving.Unlock()
	if log := a.d.Log(); log.Enrolment() != nil || !offered.Replaces(a.current.Load(), log) {
		return nil
	}
	if err := disk.WriteFile(a.d.home.Disk, adoptionFile, offered.Marshal()); err != nil {
		return err
	}
	a.current.Store(offered)
	pace.Poke(a.changed)
	return nil
}

func (a *adopter) hear(data []byte) {
	offered, _ := adoption.Parse(data) // One that does not parse counts as none.
	if err := a.take(offered); err != nil {
		a.d.home.Logger.Warn("cannot save the circle's choice of a hub", "error", err)
	}
}

// follow passes the choice on, and starts the network again if that has another hub. Every
// part of the network is built around its hub, and a circle changes that a few times in its life.
func (a *adopter) follow(s replica.Standing) error {
	d, current := a.d, a.current.Load()
	n := d.net.Load()
	if n == nil || current == nil {
		return nil
	}
	if n.herald.tell(n, current, s); n.herald.hub == current.Hub {
		return nil
	}
	d.home.Logger.Info("the circle has changed its hub", "hub", current.Hub.Addr)
	defer close(n.herald.succeeded)
	return errors.Join(n.close(d.haste), d.reconnect())
}

// reconnect replaces a network that has been closed.
func (d *Device) reconnect() error {
	err := d.connect(d.keys.Load())
	if err != nil {
		d.net.Store(nil)
	}
	return err
}

// A herald carries the choice of a personal hub over one network, to and from the members and that hub.
type herald struct {
	hub       org.Hub       // the personal hub that the network was made for, or zero
	succeeded chan struct{} // closed once a network for another has taken its place
	heard     chan hearsay
	swap      chan struct{} // says that the hub may have a choice which is not ours
	told      sync.Map      // from a member's id to the telling of its present session
	swapped   *adoption.Adoption
}

// A telling is a choice, and the log by which its hearer judged it.
type telling struct {
	adoption *adoption.Adoption
	epoch    circle.Epoch
}

// hearsay is a choice that a device has told of.
type hearsay struct {
	from     circle.DeviceID
	adoption []byte
}

func newHerald(hub org.Hub) *herald {
	return &herald{hub: hub, succeeded: make(chan struct{}), heard: make(chan hearsay, circle.MaxMembers), swap: make(chan struct{}, 1)}
}

// tell waits with each member until it has our log, which may have a new phrase.
func (h *herald) tell(n *network, current *adoption.Adoption, s replica.Standing) {
	for _, p := range s.Peers {
		if now := (telling{current, s.Epoch}); p.Agreed && p.Epoch == s.Epoch && n.mesh.Online(p.ID) {
			if last, _ := h.told.Swap(p.ID, now); last != now {
				n.mesh.Say(p.ID, wire.Encode(0, &wire.Adopted{Adoption: current.Marshal()}))
			}
		}
	}
	if h.swapped != current {
		h.swapped = current
		pace.Poke(h.swap)
	}
}

// hear takes any message from a member. It does not block.
func (h *herald) hear(from circle.DeviceID, message []byte) {
	_, m, err := wire.Decode(message)
	if m, err := wire.As[wire.Adopted](m, err); err == nil {
		select {
		case h.heard <- hearsay{from, m.Adoption}:
		default:
		}
	}
}

func (h *herald) start(ctx context.Context, n *network, a *adopter, key ed25519.PrivateKey) {
	n.running.Go(func() {
		for {
			select {
			case said := <-h.heard:
				if a.d.Log().Live(said.from) {
					a.hear(said.adoption)
				}
			case <-ctx.Done():
				return
			}
		}
	})
	if h.hub == (org.Hub{}) {
		return
	}
	n.running.Go(func() {
		for {
			select {
			case <-h.swap:
			case <-ctx.Done():
				return
			}
			if n.hub.Settle(ctx) != nil {
				return
			}
			if theirs, err := client.SwapAdoptions(ctx, a.d.home.Network, key, h.hub, a.current.Load()); err == nil {
				a.hear(theirs)
			} else if pace.Sleep(ctx, pace.Jitter(swapPause)) {
				pace.Poke(h.swap)
			}
		}
	})
}
