package tuple

import (
	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/must"
)

// MaxElements is the most that an array or a map may have. The library's own bound of 131,072 is below
// the size of a fleet. A list of this many ids fills the largest frame.
const MaxElements = 1 << 21

var decoding = must.Get(cbor.DecOptions{MaxArrayElements: MaxElements, MaxMapPairs: MaxElements}.DecMode())

// Decode is cbor.Unmarshal for data that can have an element for each user, circle or notice.
func Decode(data []byte, v any) error { return decoding.Unmarshal(data, v) }
