package deposit

import (
	"fmt"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/content"
)

// MaxVersions bounds the envelopes of one parcel.
const MaxVersions = 256

// A Version is one entry of a parcel's body. The parcel's seal takes the place of its wraps.
type Version struct {
	Envelope []byte
	Key      content.Key // zero if the envelope has no body
	// These are as in the sync protocol: it is firm, the depositor has its content, and the
	// depositor lacks a header that it names.
	Synced, Held, Loose bool
}

// Append adds v to a body.
func (v *Version) Append(body []byte) []byte {
	return compact.AppendBytes(append(compact.AppendFlags(body, v.Synced, v.Held, v.Loose), v.Key[:]...), v.Envelope)
}

// ParseBody splits a body, which the result aliases. It checks nothing inside the envelopes.
func ParseBody(body []byte, maxEnvelope uint64) (versions []Version, err error) {
	r := compact.NewReader(body)
	for r.More() && r.OK() && len(versions) < MaxVersions {
		var v Version
		r.Flags(&v.Synced, &v.Held, &v.Loose)
		v.Key, v.Envelope = content.Key(r.Fixed(len(v.Key))), r.BytesUpTo(maxEnvelope)
		versions = append(versions, v)
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("a parcel's body: %w", err)
	}
	return versions, nil
}
