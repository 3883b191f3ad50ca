package deposit

import (
	"encoding/binary"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
)

// Memory is what a device keeps of its depot from one run to the next. To lose it costs only bytes and time.
type Memory struct {
	// Seen has the contents that it has known to be there.
	Seen causal.Set
	// Quota and Room are as last heard. Room is for files with one copy.
	Quota, Room int64
	// Placed has the unsettled contents that needed no more room then. It is no ground for calling any deposited.
	Placed causal.Set
}

// Append encodes m.
func (m *Memory) Append(b []byte) []byte {
	return causal.AppendSet(binary.AppendVarint(binary.AppendVarint(causal.AppendSet(b, m.Seen), m.Quota), m.Room), m.Placed)
}

// LoadMemory decodes what Append wrote. No bytes give the zero Memory.
func LoadMemory(b []byte) Memory {
	r := compact.NewReader(b)
	return Memory{Seen: causal.ReadSet(r), Quota: r.Varint(), Room: r.Varint(), Placed: causal.ReadSet(r)}
}
