package dossier

import (
	"cmp"
	"errors"
	"reflect"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

const maxConditionText = 64

// A Condition is what a device says of itself, for admins. Nothing proves it.
type Condition struct {
	_        struct{} `cbor:",toarray"`
	Version  string
	System   string
	Unsynced uint32 // files that no other device has
	Stamp    int64  // when a hub heard this, in Unix nanoseconds; the later wins
	// Ignored counts the files that it does not sync. It is encoded beside the rest, where 0.2.0 passes over it.
	Ignored uint32 `cbor:"-"`
	// Claims are encoded likewise, and outlast the condition that they came with.
	Claims []Claim `cbor:"-"`
	// Deposited counts those of Unsynced that a depot has, and is encoded likewise. Devices of 0.3.1 and
	// earlier do not give it, and hubs of those releases drop it.
	Deposited *uint32 `cbor:"-"`
	// Risk describes the rest of Unsynced, if there is any. The same holds for it.
	Risk *Risk `cbor:"-"`
}

// A Risk is the work that is neither synced nor deposited.
type Risk struct {
	_     struct{} `cbor:",toarray"`
	Since int64    // when the oldest was saved, in Unix seconds by the device's clock
	Bytes int64    // that have yet to leave it
	Depot string   // its state, as `lockbox status` gives it
}

// AtRiskSince returns zero if nothing is at risk, or the device has not said since when. The condition may be nil.
func (c *Condition) AtRiskSince() int64 {
	if c.OnlyCopies() == 0 || c.Risk == nil {
		return 0
	}
	return max(c.Risk.Since, 1)
}

// OldestFirst orders the results of AtRiskSince.
func OldestFirst(a, b int64) int { return cmp.Compare(uint64(a-1), uint64(b-1)) }

// OnlyCopies counts the files that are not known to be anywhere else. The condition may be nil.
func (c *Condition) OnlyCopies() uint32 {
	if c == nil {
		return 0
	} else if c.Deposited == nil {
		return c.Unsynced
	}
	return c.Unsynced - min(*c.Deposited, c.Unsynced)
}

// Valid reports whether the texts are short and fit to print.
func (c *Condition) Valid() bool {
	if r := c.Risk; r != nil && r.Depot != "" && (len(r.Depot) > maxConditionText || org.CheckName(r.Depot) != nil) {
		return false
	}
	return max(len(c.Version), len(c.System)) <= maxConditionText && org.CheckName(c.Version) == nil && org.CheckName(c.System) == nil
}

// Same reports whether two conditions, which may be nil, differ only in their stamps.
func (c *Condition) Same(other *Condition) bool {
	return c.SameCounts(other) && (c == nil || reflect.DeepEqual(c.Risk, other.Risk))
}

// SameCounts is Same apart from the risk, which changes all through an upload.
func (c *Condition) SameCounts(other *Condition) bool {
	return c == other || c != nil && other != nil && c.Version == other.Version && c.System == other.System &&
		c.Unsynced == other.Unsynced && c.Ignored == other.Ignored && reflect.DeepEqual(c.Deposited, other.Deposited)
}

// Follows reports whether c is later than other, or is what other was before an older hub passed it on. Either may be nil.
func (c *Condition) Follows(other *Condition) bool {
	return c != nil && (other == nil || c.Stamp > other.Stamp || c.Stamp == other.Stamp && (c.Ignored > other.Ignored || c.Deposited != nil && other.Deposited == nil))
}

// A Contact says when a hub last heard from a device. It is a hub's word only.
type Contact struct {
	Device    circle.DeviceID
	Time      int64      // Unix seconds
	Condition *Condition // nil if the device has never said
}

// MarshalCBOR writes an array, which has a third element only if there is a condition, and a
// fourth to seventh only as far as that has ignored files, claims, a count of deposits and a risk.
func (c Contact) MarshalCBOR() ([]byte, error) {
	if c.Condition == nil {
		return cbor.Marshal([]any{c.Device, c.Time})
	}
	is := c.Condition
	fields, given := []any{c.Device, c.Time, is, is.Ignored, is.Claims, is.Deposited, is.Risk}, 3
	for i, has := range []bool{is.Ignored > 0, len(is.Claims) > 0, is.Deposited != nil, is.Risk != nil} {
		if has {
			given = 4 + i
		}
	}
	return cbor.Marshal(fields[:given])
}

// UnmarshalCBOR reverses MarshalCBOR.
func (c *Contact) UnmarshalCBOR(data []byte) error {
	var fields []cbor.RawMessage
	err := cbor.Unmarshal(data, &fields)
	if err != nil || len(fields) < 2 {
		return errors.Join(errors.New("malformed contact"), err)
	}
	for i, into := range []any{&c.Device, &c.Time, &c.Condition}[:min(len(fields), 3)] {
		err = errors.Join(err, cbor.Unmarshal(fields[i], into))
	}
	if c.Condition != nil {
		for i, into := range []any{&c.Condition.Ignored, &c.Condition.Claims, &c.Condition.Deposited, &c.Condition.Risk}[:min(max(len(fields)-3, 0), 4)] {
			err = errors.Join(err, cbor.Unmarshal(fields[3+i], into))
		}
	}
	return err
}
