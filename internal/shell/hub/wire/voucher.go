package wire

import (
	"crypto/ed25519"
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

const voucherDomain = "lockbox hub voucher\x00"

// Ask is a member's call for a Voucher, for itself or for another member. The
// hub refuses it if it cannot ask the circle's keepers.
type Ask struct {
	_     struct{} `cbor:",toarray"`
	Asker circle.DeviceID
	Nonce Token
}

// A Voucher is a hub's signed word on what a circle's log held at some moment
// after the asker made its nonce. So it can pass through anyone's hands.
type Voucher struct {
	_         struct{} `cbor:",toarray"`
	Hub       org.Key
	Heads     []circle.RecordID
	Signature [ed25519.SignatureSize]byte
}

// Vouch answers an Ask.
func Vouch(hub ed25519.PrivateKey, log *circle.Log, ask *Ask) *Voucher {
	v := &Voucher{Hub: org.KeyOf(hub), Heads: log.Heads()}
	copy(v.Signature[:], ed25519.Sign(hub, v.message(log.ID(), ask)))
	return v
}

// Answers reports whether a listed hub has signed v in answer to ask.
func (v *Voucher) Answers(hubs *org.HubList, id circle.ID, ask *Ask) bool {
	return hubs.IsHub(v.Hub) && ed25519.Verify(v.Hub[:], v.message(id, ask), v.Signature[:])
}

func (v *Voucher) message(id circle.ID, ask *Ask) []byte {
	m := slices.Concat([]byte(voucherDomain), id[:], ask.Asker[:], ask.Nonce[:])
	for _, head := range v.Heads {
		m = append(m, head[:]...)
	}
	return m
}
