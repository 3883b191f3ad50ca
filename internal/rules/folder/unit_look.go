package folder

import (
	"cmp"
	"strings"

	"lockbox/internal/rules/unit"
)

// meaningTag has the content's sum, and then its unit.Meaning. So no later content inherits that.
const meaningTag Tag = 28

// Meaning returns that of a file that looks rewrite, if its author knew it.
func (m *Meta) Meaning() unit.Meaning {
	if said, ok := strings.CutPrefix(m.Field(meaningTag), string(m.Content.Sum[:])); ok {
		return unit.Meaning(said)
	}
	return ""
}

func (m *Meta) setMeaning(said unit.Meaning) {
	if said != "" {
		said = unit.Meaning(m.Content.Sum[:]) + said
	}
	m.SetField(meaningTag, string(said))
}

// meansSame reports whether a look could have made a draft from old. Only the size tells, if the meanings are not known.
func (d *Draft) meansSame(old *Meta) bool {
	if was, now := cmp.Or(old.Meaning(), d.oldMeaning), d.Meaning(); was != "" && now != "" {
		return was == now
	}
	return old.Content.Size == d.Content.Size
}
