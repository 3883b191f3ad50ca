package hub

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"sync"
	"sync/atomic"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/base/tuple"
	"lockbox/internal/rules/adoption"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

const personalName = "personal"

var (
	errNotPersonal = wire.Refuse(wire.Denied, "it is an organisation's hub, and not a personal one")
	errPersonal    = wire.Refuse(wire.Denied, "it is a personal hub, and serves only the circle that has adopted it")
	errTaken       = wire.Refuse(wire.Denied, "another circle has adopted it: start a hub with another --home and port for this one")
	errWrongSecret = wire.Refuse(wire.Denied, "it did not print that code")
)

// A deed is what a personal hub has in place of a configuration.
type deed struct {
	Seed   [ed25519.SeedSize]byte
	Secret adoption.Secret
	Circle circle.ID // zero until one claims the hub
	// Adoption is the circle's newest choice, which may be of another hub or of none.
	// Members that never meet learn of a change that way.
	Adoption []byte
}

const deedFields = 4

// Personal makes a hub serve one circle that is in no organisation. It is safe for concurrent use.
type Personal struct {
	fsys   disk.FS
	addr   string
	saving sync.Mutex
	deed   atomic.Pointer[deed] // as on the disk; replaced under saving
}

// OpenPersonal reads a personal hub's home, or prepares an empty one. Devices dial it at addr.
func OpenPersonal(fsys disk.FS, addr string) (*Personal, error) {
	if err := adoption.CheckAddr(addr); err != nil {
		return nil, err
	}
	if _, err := disk.ReadFile(fsys, listName); err == nil {
		return nil, errors.New("this home belongs to an organisation's hub or device: choose another with --home")
	}
	p, d := &Personal{fsys: fsys, addr: addr}, deed{}
	data, err := disk.ReadFile(fsys, personalName)
	if errors.Is(err, fs.ErrNotExist) {
		_, _ = rand.Read(d.Seed[:]) // It never fails.
		_, _ = rand.Read(d.Secret[:])
		return p, p.save(d)
	} else if err != nil {
		return nil, err
	}
	end := len(data) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) || tuple.Unmarshal(data[:end], &d, deedFields) != nil {
		return nil, fmt.Errorf("the file %q in the hub's home is damaged: remove it, start the hub again, and adopt it with its new code", personalName)
	}
	p.deed.Store(&d)
	return p, nil
}

func (p *Personal) save(d deed) error {
	data := must.Get(tuple.Marshal(&d, deedFields))
	if err := disk.WriteFile(p.fsys, personalName, binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))); err != nil {
		return fmt.Errorf("write to the hub's home: %w", err)
	}
	p.deed.Store(&d)
	return nil
}

func (p *Personal) key() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(p.deed.Load().Seed[:]) }

// Code returns what a circle adopts the hub with. Once one has, it is of no use to any other.
func (p *Personal) Code() adoption.Code {
	return adoption.Code{Hub: org.Hub{Addr: p.addr, Key: org.KeyOf(p.key())}, Secret: p.deed.Load().Secret}
}

// Claimed reports whether a circle has adopted the hub.
func (p *Personal) Claimed() bool { return p.deed.Load().Circle != circle.ID{} }

func (p *Personal) serves(id circle.ID) bool { return p.Claimed() && p.deed.Load().Circle == id }

// givenUp reports whether the circle has chosen another hub, or none. Evictions no longer come to
// this one, so it only sends devices on: it vouches for no log, and carries nothing. p may be nil.
func (p *Personal) givenUp() bool {
	if p == nil {
		return false
	}
	held, _ := adoption.Parse(p.deed.Load().Adoption) // One that does not parse counts as none.
	return held != nil && held.Hub.Key != org.KeyOf(p.key())
}

// allows reports whether a hello has any business with a personal hub.
func (p *Personal) allows(hello wire.Message) bool {
	switch hello := hello.(type) {
	case *wire.Attach:
		return p.serves(hello.Circle)
	case *wire.Dial:
		return p.serves(hello.Circle) && !p.givenUp()
	case *wire.Depot:
		return p.serves(hello.Circle) && !p.givenUp()
	case *wire.Knock, *wire.Answer, *wire.Probe, *wire.Claim, *wire.Adopted:
		return true
	}
	return false
}

// identity returns the key and the list that a hub starts with.
func (cfg Config) identity() (ed25519.PrivateKey, *org.HubList, error) {
	if p := cfg.Personal; p != nil {
		return p.key(), org.Personal(p.Code().Hub), nil
	}
	key, hubs, err := ParseFile(cfg.File)
	if err != nil {
		return nil, nil, err
	}
	if _, err := disk.ReadFile(cfg.Disk, personalName); err == nil {
		return nil, nil, errors.New("this home belongs to a personal hub: choose another with --home")
	}
	return key, hubs, nil
}

func (s *server) claim(c *wire.Conn, m *wire.Claim) *wire.Refusal {
	p := s.personal
	if p == nil {
		return errNotPersonal
	}
	p.saving.Lock()
	defer p.saving.Unlock()
	switch d := *p.deed.Load(); {
	case subtle.ConstantTimeCompare(m.Secret[:], d.Secret[:]) == 0:
		return errWrongSecret
	case d.Circle == m.Circle:
	case p.Claimed():
		return errTaken
	default:
		d.Circle = m.Circle
		if err := p.save(d); err != nil {
			return wire.Refuse(wire.Full, err.Error())
		}
		s.log.Info("adopted", "circle", m.Circle.String())
	}
	c.Write(0, &wire.Done{})
	return nil
}

func (s *server) swapAdoptions(c *wire.Conn, device circle.DeviceID, m *wire.Adopted) *wire.Refusal {
	p := s.personal
	if p == nil {
		return errNotPersonal
	}
	p.saving.Lock()
	defer p.saving.Unlock()
	d := *p.deed.Load()
	log := s.store.dossier(d.Circle).Log
	if !log.Live(device) {
		return errNotMember
	}
	held, _ := adoption.Parse(d.Adoption) // One that does not parse counts as none.
	if offered, _ := adoption.Parse(m.Adoption); offered.Replaces(held, log) {
		d.Adoption = m.Adoption
		if err := p.save(d); err != nil {
			return wire.Refuse(wire.Full, err.Error())
		}
		if offered.Hub.Key != org.KeyOf(s.key) {
			s.log.Warn("the circle has given this hub up; stop it once each of its devices has been on")
			s.depot.Dismiss(d.Circle)
			s.hangUp(d.Circle) // Each asks for the choice as it comes back.
		}
	}
	c.Write(0, &wire.Adopted{Adoption: d.Adoption})
	return nil
}

func (s *server) hangUp(id circle.ID) {
	r := s.store.open(id)
	defer s.store.release(r)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, session := range r.sessions {
		session.conn.Close()
	}
}
