package news

import (
	"encoding/base64"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
)

// Dots is a set that can be stored as text.
type Dots causal.Set

// MarshalText implements encoding.TextMarshaler.
func (d *Dots) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, causal.AppendSet(nil, causal.Set(*d))), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Dots) UnmarshalText(text []byte) error {
	b, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	r := compact.NewReader(b)
	*d = Dots(causal.ReadSet(r))
	return r.Finish()
}
