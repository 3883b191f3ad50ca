package deposit

import (
	"encoding/binary"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// Memory is what a device keeps of its depot from one run to the next. To lose it costs only bytes and time.
type Memory struct {
	// Seen has the contents that it has known to be there.
	Seen causal.Set
	// Quota and Room are as last heard. Room is for files with one copy.
	Quota, Room int64
	// Placed has the unsettled contents that needed no more room then. It is no ground for calling any deposited.
	Placed causal.Set
	// MayBeLeft is set from a removal until the depot is known to have no work of that device's. Exposed has the
	// versions that such work may rest on. Heads are those of the log, when it was last searched for removals.
	MayBeLeft bool
	Exposed   causal.Set
	Heads     []circle.RecordID
}

// Append encodes m.
func (m *Memory) Append(b []byte) []byte {
	b = causal.AppendSet(binary.AppendVarint(binary.AppendVarint(causal.AppendSet(b, m.Seen), m.Quota), m.Room), m.Placed)
	return compact.AppendList(causal.AppendSet(compact.AppendFlags(b, m.MayBeLeft), m.Exposed), m.Heads, appendID)
}

// LoadMemory decodes what Append wrote. No bytes give the zero Memory.
func LoadMemory(b []byte) Memory {
	r := compact.NewReader(b)
	m := Memory{Seen: causal.ReadSet(r), Quota: r.Varint(), Room: r.Varint(), Placed: causal.ReadSet(r)}
	if r.More() { // 0.4.0 wrote none of the rest.
		r.Flags(&m.MayBeLeft)
		m.Exposed, m.Heads = causal.ReadSet(r), compact.ReadList(r, readID[circle.RecordID])
	}
	return m
}
