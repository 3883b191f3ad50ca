//go:build linux

package transfer

import (
	"archive/tar"
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"
	"time"
)

func TestTimeOrModeThatIsRefusedOnlyWarns(t *testing.T) {
	dir, err := os.OpenRoot(t.TempDir())
	must(t, err)
	f, err := dir.OpenFile("f", os.O_WRONLY|os.O_CREATE, 0o600)
	must(t, err)
	defer f.Close()
	must(t, dir.Close()) // So it refuses both, like a stick that another user has mounted.
	var warning string
	x, it := Extraction{Warn: func(text string) { warning = text }}, &Item{Path: "f", Mode: 0o644, MTime: time.Unix(1e9, 0)}
	if err := x.finish(dir, "f", f, it); err != nil || !it.OtherAttrs || !strings.Contains(warning, "lacks its time or mode") {
		t.Errorf("that gives %v, the warning %q, and %+v", err, warning, it)
	}
}

func TestRulesAreNeverSkippedForTheirTime(t *testing.T) {
	var stream bytes.Buffer
	w := tar.NewWriter(&stream)
	must(t, w.WriteHeader(&tar.Header{Name: ".lockboxignore", Mode: 0o644, ModTime: time.Date(2300, 1, 1, 0, 0, 0, 0, time.UTC)}))
	must(t, w.WriteHeader(&tar.Header{Name: ".env", Mode: 0o644, ModTime: time.Unix(1e9, 0)}))
	must(t, w.Close())
	if it, err := NewTarReader(&stream).nextForImport("t", new(omissions)); !errors.Is(err, ErrBadStream) {
		t.Errorf("the stream goes on with %q, %v", it.Path, err)
	}
}
