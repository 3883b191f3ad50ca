package text

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"
)

// number finds what gets a leading 1 for collation, which would put a zero last.
var number = regexp.MustCompile(`0*([0-9]+)`)

// SortNaturally sorts items by name as a file manager does: case and accents
// only break ties, and "page 2" comes before "page 10".
func SortNaturally[T any](items []T, name func(*T) string) {
	type keyed struct {
		key, name string
		item      *T
	}
	collator, list := collate.New(language.Und, collate.Numeric), make([]keyed, len(items))
	var buf collate.Buffer
	for i := range list {
		n := name(&items[i])
		buf.Reset()
		list[i] = keyed{string(collator.KeyFromString(&buf, number.ReplaceAllString(n, "1$1"))), n, &items[i]}
	}
	slices.SortFunc(list, func(a, b keyed) int { return cmp.Or(strings.Compare(a.key, b.key), strings.Compare(a.name, b.name)) })
	sorted := make([]T, len(items))
	for i, k := range list {
		sorted[i] = *k.item
	}
	copy(items, sorted)
}
