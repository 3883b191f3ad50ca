package foldersim

import (
	"fmt"
	"strings"
	"testing"
)

func TestAProjectGoesWithItsRepositorysConflictCopy(t *testing.T) {
	for name, command := range map[string]string{"trashed": "mv p .Trash-0/files/p", "deleted": "rm p"} {
		t.Run(name, func(t *testing.T) {
			first := "mkdir .Trash-0/files; mkdir p/.git/refs; put p/.git/HEAD first; put p/f text"
			for i := range 100 { // The deletion then takes several steps.
				first += fmt.Sprint("; mkdir p/.git/objects/", i)
			}
			apartScene(t, first, "put p/.git/refs/main A", "put p/.git/refs/main B", func(s *schedule, a, _, _ *device) {
				s.agree()
				s.script(a, command)
				for path := range s.agree() {
					if !strings.HasPrefix(path, ".Trash-0") {
						t.Errorf("%q is left", path)
					}
				}
			})
		})
	}
}
