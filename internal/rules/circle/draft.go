package circle

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"lockbox/internal/rules/org"
)

// IDOf returns the id of the device that signs with key.
func IDOf(key ed25519.PrivateKey) DeviceID { return DeviceID(org.KeyOf(key)) }

// A Draft is a record that is gathering its signatures, perhaps on several
// machines. Its Body must not change after the first.
type Draft struct {
	Body

	sigs []byte
}

// ParseDraft reads the output of Draft.Marshal. It checks no signature, and
// whoever signs the result must first check that the Body says what they mean.
func ParseDraft(data []byte) (*Draft, error) {
	r, err := decode(bytes.Clone(data), (*Body).checkDraft)
	if err != nil {
		return nil, err
	}
	return &Draft{r.Body, bytes.Clone(data[len(data)-len(r.signers())*ed25519.SignatureSize:])}, nil
}

// ID returns the id that the record will have.
func (d *Draft) ID() RecordID { return hashBody(d.encode()) }

// Needs reports whether a key is one that the Body names.
func (d *Draft) Needs(key org.Key) bool { return slices.Contains(d.signers(), key) }

// Sign adds signatures. Each key must be one that the Body names.
func (d *Draft) Sign(keys ...ed25519.PrivateKey) error {
	signers, id := d.signers(), d.ID()
	d.sigs = d.signatures()
	for _, key := range keys {
		i := slices.Index(signers, org.KeyOf(key))
		if i < 0 {
			return fmt.Errorf("key %.8s is not a signer of this %v record", org.KeyOf(key), d.Kind)
		}
		copy(d.sigs[i*ed25519.SignatureSize:], ed25519.Sign(key, d.message(id, i)))
	}
	return nil
}

// Marshal returns the record, with zeros for the signatures still to come.
// Once all are there, Log.Merge takes it.
func (d *Draft) Marshal() []byte { return append(d.encode(), d.signatures()...) }

func (d *Draft) signatures() []byte {
	sigs := make([]byte, len(d.signers())*ed25519.SignatureSize)
	copy(sigs, d.sigs)
	return sigs
}

// Approve completes a request from Log.ForgottenPhrase with an admin's signature.
func (d *Draft) Approve(admin *org.Cert, key ed25519.PrivateKey) error {
	if !d.isRequest() {
		return errors.New("not a request to replace a forgotten phrase")
	}
	d.Cert = admin
	return d.Sign(key)
}

// CheckRequest verifies a request from Log.ForgottenPhrase: that a device which
// is still a member signed it, with the new key, on records that are here.
func (l *Log) CheckRequest(d *Draft) error {
	if !d.isRequest() || d.Circle != l.id || slices.ContainsFunc(d.Parents, func(p RecordID) bool { return !l.Has(p) }) {
		return errors.New("not a request to replace this circle's phrase")
	}
	if !l.Live(d.Member) {
		return errors.New("the device that asked for a new phrase is no longer a member")
	}
	return (&Record{Body: d.Body, ID: d.ID(), raw: d.Marshal()}).verify()
}
