package folder

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"lockbox/internal/base/compact"
)

// settingsTag says when each attribute was last changed, so that changes to different ones merge.
const settingsTag Tag = 40

const (
	// modeSetting stands for the mode, among the names of extended attributes.
	modeSetting = ""
	maxSettings = 64
)

// settings has the count of touches at which each attribute was last set or removed. Any other may have been at floor.
type settings struct {
	floor uint32
	since map[string]uint32
}

func (s settings) of(name string) uint32 { return max(s.floor, s.since[name]) }

// settings ignores a field that does not account for the last touch, as when an earlier release has made that.
func (m *Meta) settings() settings {
	r := compact.NewReader([]byte(m.Field(settingsTag)))
	s := settings{uint32(r.UpTo(math.MaxUint32)), map[string]uint32{}}
	last := s.floor
	for n := r.UpTo(maxSettings); n > 0 && r.OK(); n-- {
		name, count := string(r.BytesUpTo(MaxName)), uint32(r.UpTo(math.MaxUint32))
		s.since[name], last = max(s.since[name], count), max(last, count)
	}
	if !r.OK() || last != m.Touches {
		return settings{m.Touches, map[string]uint32{}}
	}
	return s
}

func (m *Meta) setSettings(s settings) {
	maps.DeleteFunc(s.since, func(_ string, count uint32) bool { return count <= s.floor })
	var b []byte
	if len(s.since) > 0 && len(s.since) <= maxSettings {
		b = compact.AppendList(binary.AppendUvarint(nil, uint64(s.floor)), slices.Sorted(maps.Keys(s.since)), func(b []byte, name string) []byte {
			return binary.AppendUvarint(compact.AppendBytes(b, name), uint64(s.since[name]))
		})
	}
	m.SetField(settingsTag, string(b))
}

// change is apply for a file that other devices may have, and may be changing too.
func (a Attrs) change(m *Meta) {
	was := *m
	if a.apply(m); m.Touches == was.Touches {
		return
	}
	s := was.settings()
	for _, name := range differences(&was, m) {
		s.since[name] = m.Touches
	}
	m.setSettings(s)
}

// set applies a to a draft of new bytes.
func (a Attrs) set(d *Draft) {
	if len(d.Replaces) > 0 {
		a.change(&d.Meta)
	} else {
		a.apply(&d.Meta)
	}
}

// differences returns the names of the attributes in which two versions differ, some of them twice.
func differences(a, b *Meta) (names []string) {
	if a.Mode != b.Mode {
		names = append(names, modeSetting)
	}
	for _, pair := range [...][2]*Meta{{a, b}, {b, a}} {
		for name, value := range pair[0].Xattrs() {
			if other, ok := pair[1].Xattrs()[name]; !ok || !bytes.Equal(value, other) {
				names = append(names, name)
			}
		}
	}
	return names
}

// withLaterSettings returns first's Meta, with each attribute that another head has changed at a higher count.
func (h heads) withLaterSettings(first *Version) *Meta {
	if len(h) == 1 || first.Field(settingsTag) == "" {
		return &first.Meta
	}
	m, s, xattrs := first.Meta, first.settings(), orEmpty(maps.Clone(first.Xattrs()))
	for _, v := range slices.SortedFunc(slices.Values(h), timeOrder) {
		if v.Kind != first.Kind {
			continue
		}
		theirs := v.settings()
		m.editExtra(func(x *Extra) { x.Xattrs = xattrs })
		for _, name := range differences(&m, &v.Meta) {
			switch value, ok := v.Xattrs()[name]; {
			case theirs.of(name) <= s.of(name):
			case name == modeSetting:
				m.Mode = v.Mode
			case ok:
				xattrs[name] = value
			default:
				delete(xattrs, name)
			}
		}
		s.floor = max(s.floor, theirs.floor)
		for name, count := range theirs.since {
			s.since[name] = max(s.since[name], count)
		}
	}
	m.editExtra(func(x *Extra) { x.Xattrs = xattrs })
	if m.setSettings(s); m.Validate() != nil { // Together they are more than a file can have.
		return &first.Meta
	}
	return &m
}
