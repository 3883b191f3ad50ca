//go:build linux

package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/storage/store"
	"lockbox/test/proctest"
)

// A storedEnvelope is an envelope on a disk, with the table that its wraps follow.
type storedEnvelope struct {
	envelope.Envelope
	table *envelope.Table
}

// storedEnvelopes reads every envelope in every file of a home, using no key and
// no help from the device.
func storedEnvelopes(t *testing.T, n *node) (found []storedEnvelope) {
	t.Helper()
	n.ReadDisk(func(path string, data []byte) {
		if !strings.Contains(path, "/index-") {
			return
		}
		notes := 1 // the byte before an envelope, which format 1 does not have
		if store.IsOldIndex(filepath.Dir(path)) {
			notes = 0
		}
		var table *envelope.Table
		for record := range store.Records(data) {
			var err error
			switch record.Kind {
			case store.KindTable:
				table, err = envelope.ParseTable(record.Payload)
			case store.KindEnvelope:
				var e envelope.Envelope
				if e, err = envelope.Parse(record.Payload[notes:]); err == nil && !e.IsStub() {
					found = append(found, storedEnvelope{e, table})
				}
			}
			must(t, err)
		}
	})
	return found
}

// wantSealed checks that every envelope on the members' disks is wrapped for
// exactly them, and that each has at least so many.
func wantSealed(t *testing.T, atLeast int, members ...*node) {
	t.Helper()
	for _, n := range members {
		found := storedEnvelopes(t, n)
		if len(found) < atLeast {
			t.Fatalf("%s stores %d envelopes, want at least %d", n.Name, len(found), atLeast)
		}
		var checked *envelope.Table
		for _, e := range found {
			if len(e.Wraps) != len(members)*envelope.WrapSize {
				t.Fatalf("%s stores an envelope with %d bytes of wraps", n.Name, len(e.Wraps))
			}
			if e.table != checked {
				checked = e.table
				if got, want := recipients(e.table.Recipients), proctest.IDs(members...); !slices.Equal(got, want) {
					t.Fatalf("%s stores an envelope for %.8s, want %.8s", n.Name, got, want)
				}
			}
		}
	}
}

func recipients(ids []circle.DeviceID) (spelt []string) {
	for _, id := range ids {
		spelt = append(spelt, fmt.Sprint(id))
	}
	return spelt
}

// A wrapSet finds any of very many wraps at any offset of a file.
type wrapSet struct {
	filter [256][256][256]bool // by a wrap's first three bytes
	starts map[[16]byte]bool
}

func wrapsOn(t *testing.T, devices ...*node) *wrapSet {
	set := &wrapSet{starts: map[[16]byte]bool{}}
	for _, n := range devices {
		for _, e := range storedEnvelopes(t, n) {
			for wrap := range slices.Chunk(e.Wraps, envelope.WrapSize) {
				set.filter[wrap[0]][wrap[1]][wrap[2]] = true
				set.starts[[16]byte(wrap)] = true
			}
		}
	}
	return set
}

// countIn returns how many of the wraps are in data. It is not instrumented,
// since the race detector would take minutes over every byte.
//
//go:norace
func (s *wrapSet) countIn(data []byte) (found int) {
	for i := 0; i+16 <= len(data); i++ {
		if s.filter[data[i]][data[i+1]][data[i+2]] && s.starts[[16]byte(data[i:])] {
			found++
		}
	}
	return found
}

func (s *wrapSet) countOn(n *node) (found int) {
	n.ReadDisk(func(_ string, data []byte) { found += s.countIn(data) })
	return found
}
