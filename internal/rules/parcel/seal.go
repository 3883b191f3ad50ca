package parcel

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
)

const (
	// CapsuleSize is that of an encapsulation under ML-KEM-768 with X25519.
	CapsuleSize = 1120
	// WrapSize is that of a wrapped key.
	WrapSize = nonceSize + keySize + tagSize

	keySize     = 32
	nonceSize   = 12
	tagSize     = 16
	slipLabel   = "lockbox slip 1\x00"
	maxCapsules = 256 // that an Opener remembers
)

// A parcel's key seals two messages and no more.
var labelNonce, bodyNonce = [nonceSize]byte{}, [nonceSize]byte{nonceSize - 1: 1}

// Why a parcel does not open.
var (
	// ErrWrongSlip is the depot's fault, or the slip is for keys that the caller lacks.
	ErrWrongSlip = errors.New("the slip is not this device's for that parcel")
	// ErrGarbage is the depositor's fault, and no other depot will do better.
	ErrGarbage = errors.New("the parcel does not open with the slip that its depositor made")
)

// A Capsule is one depositor's encapsulation to one member in one epoch. Slips
// share it, so it is never changed.
type Capsule [CapsuleSize]byte

// A Slip is a parcel's key, wrapped for one member.
type Slip struct {
	To      circle.DeviceID
	Capsule *Capsule
	Wrap    [WrapSize]byte
}

func (s Slip) sum() [16]byte {
	h := sha256.New()
	h.Write(s.Capsule[:])
	h.Write(s.Wrap[:])
	return [16]byte(h.Sum(nil))
}

// Contents is what goes into a parcel. With a Label alone it makes a note.
type Contents struct {
	// For has the members that are to collect it, or for an inventory the standbys. The depositor gets a slip
	// too, but the parcel does not wait for it.
	For         []circle.DeviceID
	Label, Body []byte
	// Chunks, in any order, must all be in the depot before it takes the parcel.
	Chunks []content.ChunkID
	// Bases must be there too. Their chunks, and their bases', need not be listed again.
	Bases []ID
	// Marks join the list of chunks, and the members that they name get slips. A note has none.
	Marks *Marks
}

func (c Contents) marked() Contents {
	if c.Marks == nil {
		return c
	}
	c.For, c.Chunks = slices.Concat(c.For, c.Marks.Has, c.Marks.KeptFor), slices.Clip(c.Chunks)
	slices.SortFunc(c.For, circle.Compare)
	c.For = slices.Compact(c.For)
	for _, mark := range c.Marks.Chunks() {
		c.Chunks = append(c.Chunks, mark.ID)
	}
	return c
}

// A Sealer makes one member's parcels in one epoch. Its keys live only in
// memory. It is safe for concurrent use.
type Sealer struct {
	log     *circle.Log
	signer  ed25519.PrivateKey
	members []addressee
}

type addressee struct {
	Recipient
	capsule *Capsule
	key     cipher.AEAD
}

// NewSealer does the public-key work for log's members, of which the signer must be one, and for its standbys.
func NewSealer(log *circle.Log, signer ed25519.PrivateKey) (*Sealer, error) {
	if !log.Live(circle.IDOf(signer)) {
		return nil, circle.ErrNotMember
	}
	s := &Sealer{log: log, signer: signer}
	for _, m := range log.Devices() {
		if m.State != circle.Member && !log.Serves(m.ID) {
			continue
		}
		public, err := hpke.MLKEM768X25519().NewPublicKey(m.KEM)
		if err != nil {
			return nil, fmt.Errorf("key of device %q: %w", m.Name, err)
		}
		capsule, context, err := hpke.NewSender(public, hpke.HKDFSHA256(), hpke.ExportOnly(), info(log.ID(), log.Heads(), circle.IDOf(signer), m.ID))
		if err != nil {
			return nil, fmt.Errorf("encapsulate to device %q: %w", m.Name, err)
		}
		key := newAEAD(must.Get(context.Export(slipLabel, keySize)))
		s.members = append(s.members, addressee{Recipient{Device: m.ID, KEM: SumKEM(m.KEM)}, (*Capsule)(capsule), key})
	}
	return s, nil
}

// Epoch returns the only epoch in which a depot takes the Sealer's parcels.
func (s *Sealer) Epoch() circle.Epoch { return s.log.Epoch() }

// Sealed is a parcel with all that a depot needs beside its chunks.
type Sealed struct {
	ID     ID
	Data   []byte
	Chunks []content.ChunkID // ascending
	Slips  []Slip
}

// Seal makes a parcel under a fresh key.
func (s *Sealer) Seal(c Contents, rand io.Reader) (*Sealed, error) {
	c = c.marked()
	mayGet := s.log.Live
	if c.Marks != nil && c.Marks.Inventory {
		mayGet = s.log.Serves
	}
	if len(c.Label) > MaxLabel || len(c.Body) > MaxBody || len(c.Bases) > MaxBases || len(c.For) >= MaxRecipients {
		return nil, ErrTooLarge
	} else if slices.ContainsFunc(c.For, func(id circle.DeviceID) bool { return !mayGet(id) }) {
		return nil, errors.New("a parcel is only for members, and an inventory only for standbys")
	}
	var drawn [keySize + nonceSize]byte
	if _, err := io.ReadFull(rand, drawn[:]); err != nil {
		return nil, fmt.Errorf("draw a parcel's key: %w", err)
	}
	key, nonce := drawn[:keySize], drawn[keySize:] // Recipients' keys differ, so one nonce serves them all.

	out := &Sealed{Chunks: slices.Clone(c.Chunks)}
	slices.SortFunc(out.Chunks, circle.Compare)
	out.Chunks = slices.Compact(out.Chunks)
	p := &Parcel{Circle: s.log.ID(), Depositor: circle.IDOf(s.signer), Heads: s.log.Heads(), Bases: c.Bases, listSum: sumList(out.Chunks)}
	for _, m := range s.members {
		if m.Device == p.Depositor || slices.Contains(c.For, m.Device) {
			slip := Slip{To: m.Device, Capsule: m.capsule}
			m.key.Seal(append(slip.Wrap[:0], nonce...), nonce, key, nil)
			m.slip = slip.sum()
			p.Recipients, out.Slips = append(p.Recipients, m.Recipient), append(out.Slips, slip)
		}
	}
	aead := newAEAD(key)
	p.label = aead.Seal(nil, labelNonce[:], c.Label, nil)
	if len(c.Body) > 0 {
		p.body = aead.Seal(nil, bodyNonce[:], c.Body, nil)
		p.bodySum = sha256.Sum256(p.body)
	}
	head := p.appendHead(nil)
	out.ID = idOf(head)
	out.Data = slices.Concat(compact.AppendBytes(nil, head), ed25519.Sign(s.signer, signed(out.ID)), p.body)
	return out, nil
}

// Frames returns the frames that deposit s. Others may come between them, but no other parcel's.
func (s *Sealed) Frames() (frames []Frame) {
	rest := s.Chunks
	for ; len(rest) > MaxIDs; rest = rest[MaxIDs:] {
		frames = append(frames, &List{Chunks: rest[:MaxIDs]})
	}
	return append(frames, &Deposit{ID: s.ID, Data: s.Data, Chunks: rest, Slips: s.Slips})
}

// An Opener opens parcels for one device, and does the public-key work once
// for each capsule. It is not safe for concurrent use.
type Opener struct {
	device circle.DeviceID
	kem    hpke.PrivateKey
	sum    KEMSum
	keys   map[string]cipher.AEAD
}

// NewOpener takes the private half of the key that the log has for the device.
func NewOpener(device circle.DeviceID, kem hpke.PrivateKey) *Opener {
	return &Opener{device: device, kem: kem, sum: SumKEM(kem.PublicKey().Bytes()), keys: map[string]cipher.AEAD{}}
}

// Open returns a parcel's label, and its body if that came with it.
func (o *Opener) Open(p *Parcel, s Slip) (label, body []byte, err error) {
	key, err := o.Key(p, s)
	if err != nil {
		return nil, nil, err
	}
	return p.Open(key)
}

// A Key opens one parcel. A member may give it to a newcomer, which has no slip.
type Key [keySize]byte

// Key returns the key in a slip.
func (o *Opener) Key(p *Parcel, s Slip) (Key, error) {
	if s.Capsule == nil || !slices.Contains(p.Recipients, Recipient{o.device, o.sum, s.sum()}) {
		return Key{}, ErrWrongSlip
	}
	wrapping, err := o.wrappingKey(s.Capsule, info(p.Circle, p.Heads, p.Depositor, o.device))
	if err != nil {
		return Key{}, ErrGarbage
	}
	key, err := wrapping.Open(nil, s.Wrap[:nonceSize], s.Wrap[nonceSize:], nil)
	if err != nil {
		return Key{}, ErrGarbage
	}
	return Key(key), nil
}

// Open returns the label, and the body if that came with it. A key that is not the parcel's gives ErrGarbage.
func (p *Parcel) Open(key Key) (label, body []byte, err error) {
	aead := newAEAD(key[:])
	if label, err = aead.Open(nil, labelNonce[:], p.label, nil); err == nil && len(p.body) > 0 {
		body, err = aead.Open(nil, bodyNonce[:], p.body, nil)
	}
	if err != nil {
		return nil, nil, ErrGarbage
	}
	return label, body, nil
}

func (o *Opener) wrappingKey(capsule *Capsule, info []byte) (cipher.AEAD, error) {
	name := string(capsule[:]) + string(info)
	if o.keys[name] == nil {
		context, err := hpke.NewRecipient(capsule[:], o.kem, hpke.HKDFSHA256(), hpke.ExportOnly(), info)
		if err != nil {
			return nil, err
		}
		if len(o.keys) == maxCapsules {
			clear(o.keys)
		}
		o.keys[name] = newAEAD(must.Get(context.Export(slipLabel, keySize)))
	}
	return o.keys[name], nil
}

// info binds a wrapping key to its circle, epoch, depositor and recipient.
func info(id circle.ID, heads []circle.RecordID, from, to circle.DeviceID) []byte {
	return appendIDs(slices.Concat([]byte(slipLabel), id[:], from[:], to[:]), heads)
}

func newAEAD(key []byte) cipher.AEAD { return must.Get(cipher.NewGCM(must.Get(aes.NewCipher(key)))) }
