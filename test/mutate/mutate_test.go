package mutate

import (
	"go/parser"
	"go/token"
	"testing"
)

// Building every mutant takes minutes, so that is left to lockbox-lab mutate.
// This keeps the list from rotting as the product changes.
func TestMutationsStillApply(t *testing.T) {
	for _, m := range append(All(), Liar()) {
		sources, err := m.Apply("../..")
		if err != nil {
			t.Error(err)
		}
		for path, source := range sources {
			if _, err := parser.ParseFile(token.NewFileSet(), path, source, 0); err != nil {
				t.Errorf("%s: %v", m.Name, err)
			}
		}
	}
}
