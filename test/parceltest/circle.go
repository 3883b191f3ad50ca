// Package parceltest makes circles and their parcels, for tests of depots.
package parceltest

import (
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/rand"
	"fmt"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/parcel"
)

// A Circle has every member's keys, and its owner's.
type Circle struct {
	Log     *circle.Log
	Members []*Member // in the order of joining, with those that have been removed
	owner   ed25519.PrivateKey
}

// A Member seals and opens parcels.
type Member struct {
	*parcel.Opener
	ID  circle.DeviceID
	Key ed25519.PrivateKey

	log    func() *circle.Log
	sealer *parcel.Sealer
}

// As returns a member of any circle, which can seal and not open.
func As(key ed25519.PrivateKey, log func() *circle.Log) *Member {
	return &Member{ID: circle.IDOf(key), Key: key, log: log}
}

// NewCircle returns a circle of so many members.
func NewCircle(members int) *Circle {
	c := &Circle{owner: newKey()}
	for range members {
		c.Join(newKey())
	}
	return c
}

func newKey() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(Random(ed25519.SeedSize)) }

// Join admits a device, with a new key for its slips.
func (c *Circle) Join(key ed25519.PrivateKey) *Member { return c.admit(key, nil) }

func (c *Circle) admit(key ed25519.PrivateKey, sponsor *Member) *Member {
	kem := must.Get(hpke.MLKEM768X25519().GenerateKey())
	m := As(key, func() *circle.Log { return c.Log })
	m.Opener = parcel.NewOpener(m.ID, kem)
	name := fmt.Sprint("device", len(c.Members))
	if c.Members = append(c.Members, m); c.Log == nil {
		c.Log = must.Get(circle.New(key, name, kem.PublicKey().Bytes(), c.owner, nil))
		return m
	} else if sponsor == nil {
		sponsor = c.other(m)
	}
	c.Log = must.Get(c.Log.Add(must.Get(c.Log.Join(m.ID, name, kem.PublicKey().Bytes(), sponsor.ID, org.KeyOf(c.owner))), key, sponsor.Key, c.owner))
	return m
}

// AddStandby admits one. It can open what is deposited for it.
func (c *Circle) AddStandby() *Member {
	kem, m := must.Get(hpke.MLKEM768X25519().GenerateKey()), As(newKey(), nil)
	m.Opener = parcel.NewOpener(m.ID, kem)
	sponsor := c.other(m)
	c.Log = must.Get(c.Log.Add(must.Get(c.Log.JoinStandby(m.ID, kem.PublicKey().Bytes(), sponsor.ID, org.KeyOf(c.owner))), m.Key, sponsor.Key, c.owner))
	return m
}

// Rescue has a standby admit a device.
func (c *Circle) Rescue(standby *Member) *Member { return c.admit(newKey(), standby) }

// Evict removes a member or a standby.
func (c *Circle) Evict(m *Member) {
	signer := c.other(m)
	c.Log = must.Get(c.Log.Add(must.Get(c.Log.Evict(m.ID, signer.ID, org.KeyOf(c.owner))), signer.Key, c.owner))
}

func (c *Circle) other(than *Member) *Member {
	for _, m := range c.Members {
		if m.ID != than.ID && c.Log.Live(m.ID) {
			return m
		}
	}
	panic("the circle has no other member")
}

// Seal makes a parcel in the circle's present epoch, which also lists the given
// chunks. Unless the contents say otherwise, it is for all members.
func (m *Member) Seal(c parcel.Contents, chunks ...*parcel.Chunk) *parcel.Sealed {
	log := m.log()
	if m.sealer == nil || m.sealer.Epoch() != log.Epoch() {
		m.sealer = must.Get(parcel.NewSealer(log, m.Key))
	}
	if c.For == nil {
		for _, d := range log.Members() {
			c.For = append(c.For, d.ID)
		}
	}
	for _, chunk := range chunks {
		c.Chunks = append(c.Chunks, chunk.ID)
	}
	return must.Get(m.sealer.Seal(c, rand.Reader))
}

// Save is Seal for a parcel with a small random body.
func (m *Member) Save(chunks ...*parcel.Chunk) *parcel.Sealed {
	return m.Seal(parcel.Contents{Label: Random(100), Body: Random(400)}, chunks...)
}

// Chunks returns n random chunks of one size.
func Chunks(n, size int) (chunks []*parcel.Chunk) {
	for range n {
		data := Random(size)
		chunks = append(chunks, &parcel.Chunk{ID: content.HashChunk(data), Data: data})
	}
	return chunks
}

// Random returns n random bytes.
func Random(n int) []byte {
	b := make([]byte, n)
	must.Get(rand.Read(b))
	return b
}
