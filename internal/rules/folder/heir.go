package folder

// A rename over another file is a save of that one, which ends the file that was renamed. The save
// names that file, so that a program which has it open can follow, even with no history.

// tagAbsorbs has the id of the file that ended, and then that of the file which it became. Later
// versions of that one inherit the field. In a copy under another id it means nothing.
const tagAbsorbs Tag = 10

func (m *Meta) absorb(source FileID) {
	if source != m.File {
		m.SetField(tagAbsorbs, string(source[:])+string(m.File[:]))
	}
}

// heirKey returns the row that leads to v from the file that it has absorbed, or nothing.
func heirKey(v *Version) string {
	const size = len(FileID{})
	if ids := v.Field(tagAbsorbs); len(ids) == 2*size && ids[size:] == string(v.File[:]) {
		return key(heirRows, nil, ids[:size])
	}
	return ""
}

func (t *records) noteHeir(v *Version) {
	if k := heirKey(v); k != "" {
		t.rows.Put(k, []byte(dotKey(v.Dot)))
	}
}

func (t *records) forgetHeir(v *Version) {
	if k := heirKey(v); k != "" && string(t.rows.Get(k)) == dotKey(v.Dot) {
		t.rows.Delete(k)
	}
}

// HeirOf returns the file that one has since been renamed over, or else zero.
func (t *Tree) HeirOf(id FileID) (heir FileID) {
	for range maxTrail {
		b := t.rows.Get(key(heirRows, id[:]))
		if b == nil || len(t.headsOf(id)) > 0 {
			break
		}
		v := t.Get(lastDot(string(b)))
		if v == nil {
			break
		}
		id, heir = v.File, v.File
	}
	return heir
}
