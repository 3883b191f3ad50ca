//go:build linux

package e2e

import (
	"testing"

	"lockbox/test/proctest"
)

func TestHomeOnADiskThatCannotAllocate(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	a, plain := w.Circle("alpha")[0], w.Node("plain")
	plain.PlainDisk()
	plain.Join(a)
	plain.Up()
	plain.Put("f", "x")
	wantFiles(t, map[string]string{"f": "x"}, a, plain)
}
