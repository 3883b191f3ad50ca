package mount_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"testing"

	"lockbox/internal/front/api"
)

// The kernel has both names for one node until it is told to drop the old one.
func TestOldNameDoesNotOpenAFileThatWasFoundByItsNewOne(t *testing.T) {
	a, _ := pair(t)
	for i := range 60 {
		old, moved := fmt.Sprint("old", i), fmt.Sprint("new", i)
		a.Save(old, "text")
		a.expect(old, "text")
		_, err := a.API.Change(api.Wait{Level: api.Saved}).Move(t.Context(), old, moved)
		must(t, err)
		_, err = os.Stat(a.path(moved))
		must(t, err)
		if text, err := os.ReadFile(a.path(old)); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("%s has been moved, and gives %q, %v", old, text, err)
		}
		a.expect(moved, "text")
	}
}
