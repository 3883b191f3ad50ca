package text

import (
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// plainLetters spells the letters that Unicode does not split into a base and
// an accent as people type them on a keyboard that lacks them.
var plainLetters = map[rune]string{
	'ß': "ss", 'æ': "ae", 'œ': "oe", 'ø': "o", 'ł': "l", 'đ': "d", 'ð': "d", 'þ': "th", 'ħ': "h", 'ı': "i",
	'ς': "σ", 'ي': "ی", 'ك': "ک",
}

// Key returns the form in which a name is searched: its words in lower case,
// each after one space, with no accents, quotes or invisible characters. Names
// with one key may well belong to different people.
func Key(name string) string {
	var key strings.Builder
	gap := true
	for _, r := range norm.NFKD.String(strings.ReplaceAll(name, "´", "")) {
		r = unicode.ToLower(r)
		switch {
		case strings.ContainsRune("'\"`‘’‛ʼʻʹ′“”„", r), r > unicode.MaxASCII && unicode.In(r, unicode.Mn, unicode.Cf):
			continue
		case unicode.IsSpace(r), unicode.IsPunct(r):
			gap = true
			continue
		case gap:
			key.WriteByte(' ')
			gap = false
		}
		if plain, ok := plainLetters[r]; ok {
			key.WriteString(plain)
		} else {
			key.WriteRune(r)
		}
	}
	return key.String()
}

// A Query is what someone typed to find a name.
type Query struct {
	key    string
	starts []string // its words, each after a space
}

// NewQuery returns a query for names that hold all the words typed, in any order.
func NewQuery(typed string) Query {
	q := Query{key: Key(typed)}
	for word := range strings.FieldsSeq(q.key) {
		q.starts = append(q.starts, " "+word)
	}
	slices.Sort(q.starts)
	q.starts = slices.Compact(q.starts)
	return q
}

// Empty reports whether the query has no words, and so fits every name.
func (q Query) Empty() bool { return q.key == "" }

// NoMatch is the rank of a name that lacks one of a query's words.
const NoMatch = 5

// Rank says how well the name with a given Key fits. Zero is best.
func (q Query) Rank(key string) int {
	all := func(holds func(start string) bool) bool {
		return !slices.ContainsFunc(q.starts, func(start string) bool { return !holds(start) })
	}
	switch {
	case !all(func(start string) bool { return strings.Contains(key, start[1:]) }):
		return NoMatch
	case key == q.key:
		return 0
	case all(func(start string) bool { return strings.HasSuffix(key, start) || strings.Contains(key, start+" ") }):
		return 1
	case strings.HasPrefix(key, q.key):
		return 2
	case all(func(start string) bool { return strings.Contains(key, start) }):
		return 3
	}
	return 4
}
