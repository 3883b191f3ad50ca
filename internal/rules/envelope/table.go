package envelope

import (
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hpke"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

const (
	// WrapSize is the length of one recipient's wrap.
	WrapSize = nonceSize + len(content.Key{}) + tagSize

	encapsulationSize = 1120 // ML-KEM-768 with X25519
	maxRecipients     = 256
	tableLabel        = "lockbox table 1\x00"
	exportLabel       = "lockbox wrapping key 1"
)

// ErrNotRecipient reports that none of the given keys opens a wrap.
var ErrNotRecipient = errors.New("not wrapped for this device")

// Table is one device's signed list of encapsulations, one to each member of
// one epoch. The wraps of an envelope stand in the order of its Recipients.
type Table struct {
	Circle     circle.ID
	Epoch      circle.Epoch
	Sender     circle.DeviceID
	Recipients []circle.DeviceID

	encapsulations [][]byte
}

// ParseTable decodes a table and checks its sender's signature. The result
// aliases b.
func ParseTable(b []byte) (*Table, error) {
	r := compact.NewReader(b)
	if r.Byte() > format {
		return nil, ErrNewerFormat
	}
	t := new(readTable(r))
	signature := r.Fixed(ed25519.SignatureSize)
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("wrap table: %w", err)
	}
	if b[0] != format || !ed25519.Verify(t.Sender[:], append([]byte(tableLabel), b[:len(b)-len(signature)]...), signature) {
		return nil, errors.New("the wrap table is not signed by its sender")
	}
	return t, nil
}

func readTable(r *compact.Reader) Table {
	t := Table{Circle: circle.ID(r.Fixed(32)), Epoch: circle.Epoch(r.Fixed(32)), Sender: circle.DeviceID(r.Fixed(32))}
	for n := r.UpTo(maxRecipients); n > 0 && r.OK(); n-- {
		t.Recipients = append(t.Recipients, circle.DeviceID(r.Fixed(32)))
		t.encapsulations = append(t.encapsulations, r.Fixed(encapsulationSize))
	}
	return t
}

// PeekTable returns what a table claims, and checks no signature. The result aliases b.
func PeekTable(b []byte) Table {
	r := compact.NewReader(b)
	r.Byte()
	return readTable(r)
}

// Matches reports whether t is for log's epoch and exactly its members.
func (t *Table) Matches(log *circle.Log) bool {
	return t.Circle == log.ID() && t.Epoch == log.Epoch() &&
		slices.EqualFunc(t.Recipients, log.Members(), func(id circle.DeviceID, d circle.Device) bool { return id == d.ID })
}

// info binds a wrapping key to its circle, epoch, sender and recipient.
func (t *Table) info(recipient circle.DeviceID) []byte {
	return slices.Concat([]byte(tableLabel), t.Circle[:], t.Epoch[:], t.Sender[:], recipient[:])
}

// Opener unwraps one recipient's wraps under one table. It is safe for
// concurrent use.
type Opener struct {
	index, count int
	key          cipher.AEAD
}

// Opener derives recipient's wrapping key. A wrong KEM key shows only when a
// wrap fails to open.
func (t *Table) Opener(recipient circle.DeviceID, kem hpke.PrivateKey) (*Opener, error) {
	i := slices.Index(t.Recipients, recipient)
	if i < 0 {
		return nil, ErrNotRecipient
	}
	context, err := hpke.NewRecipient(t.encapsulations[i], kem, hpke.HKDFSHA256(), hpke.ExportOnly(), t.info(recipient))
	if err != nil {
		return nil, fmt.Errorf("open the wrap table: %w", err)
	}
	return &Opener{index: i, count: len(t.Recipients), key: newAEAD(must.Get(context.Export(exportLabel, 32)))}, nil
}

// Unwrap returns the content key of version id. It fails unless there is
// exactly one wrap for each of the table's recipients.
func (o *Opener) Unwrap(id folder.VersionID, wraps []byte) (key content.Key, err error) {
	if len(wraps) != o.count*WrapSize {
		return key, fmt.Errorf("%d bytes of wraps do not match %d recipients", len(wraps), o.count)
	}
	wrap := wraps[o.index*WrapSize:][:WrapSize]
	if _, err := o.key.Open(key[:0], wrap[:nonceSize], wrap[nonceSize:], id[:]); err != nil {
		return key, ErrNotRecipient
	}
	return key, nil
}

// Wrapper wraps content keys for the members of one epoch. Its keys live only
// in memory. It is safe for concurrent use.
type Wrapper struct {
	Table
	// Signed is the encoded table, to be stored or sent before any wrap.
	Signed []byte
	// Own opens the sender's own wraps.
	Own *Opener

	keys []cipher.AEAD
}

// NewWrapper makes a table for exactly log's members, of which the signer must
// be one.
func NewWrapper(log *circle.Log, signer ed25519.PrivateKey) (*Wrapper, error) {
	return newWrapper(log.ID(), log.Epoch(), log.Members(), signer)
}

// NewStoreWrapper is NewWrapper with the signer's own wraps under a key of its choice.
// No peer opens those, so none can tell.
func NewStoreWrapper(log *circle.Log, signer ed25519.PrivateKey, own hpke.PublicKey) (*Wrapper, error) {
	members := slices.Clone(log.Members())
	for i := range members {
		if members[i].ID == circle.IDOf(signer) {
			members[i].KEM = own.Bytes()
		}
	}
	return newWrapper(log.ID(), log.Epoch(), members, signer)
}

// NewOwnWrapper makes a table for the signer alone. It is of no epoch, so no peer takes it.
func NewOwnWrapper(id circle.ID, signer ed25519.PrivateKey, kem hpke.PublicKey) (*Wrapper, error) {
	return newWrapper(id, circle.Epoch{}, []circle.Device{{ID: circle.IDOf(signer), KEM: kem.Bytes()}}, signer)
}

func newWrapper(id circle.ID, epoch circle.Epoch, members []circle.Device, signer ed25519.PrivateKey) (*Wrapper, error) {
	w := &Wrapper{Table: Table{Circle: id, Epoch: epoch, Sender: circle.IDOf(signer)}}
	b := slices.Concat([]byte(tableLabel), []byte{format}, w.Circle[:], w.Epoch[:], w.Sender[:])
	b = binary.AppendUvarint(b, uint64(len(members)))
	for i, m := range members {
		public, err := hpke.MLKEM768X25519().NewPublicKey(m.KEM)
		if err != nil {
			return nil, fmt.Errorf("key of device %q: %w", m.Name, err)
		}
		encapsulation, context, err := hpke.NewSender(public, hpke.HKDFSHA256(), hpke.ExportOnly(), w.info(m.ID))
		if err != nil {
			return nil, fmt.Errorf("encapsulate to device %q: %w", m.Name, err)
		}
		b = append(append(b, m.ID[:]...), encapsulation...)
		w.Recipients = append(w.Recipients, m.ID)
		w.keys = append(w.keys, newAEAD(must.Get(context.Export(exportLabel, 32))))
		if m.ID == w.Sender {
			w.Own = &Opener{index: i, count: len(members), key: w.keys[i]}
		}
	}
	if w.Own == nil {
		return nil, errors.New("only a member wraps keys")
	}
	w.Signed = append(b, ed25519.Sign(signer, b)...)[len(tableLabel):]
	return w, nil
}

// Wrap returns version id's content key, wrapped once for each recipient.
func (w *Wrapper) Wrap(id folder.VersionID, key content.Key, rand io.Reader) ([]byte, error) {
	// Recipients' keys differ, so one random nonce serves them all.
	var nonce [nonceSize]byte
	if _, err := io.ReadFull(rand, nonce[:]); err != nil {
		return nil, fmt.Errorf("draw a nonce: %w", err)
	}
	wraps := make([]byte, 0, len(w.keys)*WrapSize)
	for _, k := range w.keys {
		wraps = k.Seal(append(wraps, nonce[:]...), nonce[:], key[:], id[:])
	}
	return wraps, nil
}
