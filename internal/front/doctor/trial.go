package doctor

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
)

// A trial has the steps that checks are made of. It keeps the first failure. Every step goes
// through root, so even on a mount that is broken none names a file outside the trial's directory.
type trial struct {
	name   string
	stored Stored
	root   *os.Root
	err    error
}

// in runs one check, on a copy of t.
func (t trial) in(dir string, check func(*trial)) (err error) {
	if t.root, err = os.OpenRoot(dir); err != nil {
		return err
	}
	defer t.root.Close()
	check(&t)
	return t.err
}

func (t *trial) ok(err error) bool {
	if t.err == nil {
		t.err = err
	}
	return t.err == nil
}

func (t *trial) expect(holds bool, format string, args ...any) {
	if !holds {
		t.ok(fmt.Errorf(format, args...))
	}
}

// with opens a file for use. On Windows it may be deleted or renamed meanwhile.
func (t *trial) with(name string, flags int, use func(*os.File)) {
	f, err := t.root.OpenFile(name, flags, 0o644)
	if t.ok(err) {
		use(f)
	}
	if err == nil {
		t.ok(f.Close())
	}
}

func (t *trial) put(w io.Writer, content string) {
	_, err := io.WriteString(w, content)
	t.ok(err)
}

func (t *trial) write(name, content string) { t.ok(t.root.WriteFile(name, []byte(content), 0o644)) }

func (t *trial) holds(name, want string) {
	got, err := t.root.ReadFile(name)
	t.ok(err)
	t.expect(string(got) == want, "%q reads back as %d bytes that are not the %d written", name, len(got), len(want))
	if info, err := t.root.Stat(name); t.ok(err) {
		t.expect(info.Size() == int64(len(want)), "%q has %d bytes, but a size of %d", name, len(want), info.Size())
	}
}

func (t *trial) lacks(name string) {
	if _, err := t.root.Stat(name); !errors.Is(err, fs.ErrNotExist) && t.ok(err) {
		t.ok(fmt.Errorf("%q is still there", name))
	}
}

func (t *trial) lists(dir string, want ...string) {
	t.with(dir, os.O_RDONLY, func(f *os.File) {
		got, err := f.Readdirnames(0)
		t.ok(err)
		for _, name := range want {
			t.expect(slices.Contains(got, name), "%q is not listed", name)
		}
		t.expect(len(got) == len(want), "%d names are listed, and not %d", len(got), len(want))
	})
}
