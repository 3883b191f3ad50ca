package mount_test

import (
	"os"
	"path/filepath"
	"testing"
)

func (d *device) draftBytes() (n int64) {
	for _, name := range d.allDrafts() {
		if info, err := os.Stat(name); err == nil { // It may just have got its lasting name.
			n = max(n, info.Size())
		}
	}
	return n
}

// A download is saved only when it is closed, and so is an export over an older one.
func TestALongWriteHasAShortDraftAndOutlastsTheDevice(t *testing.T) {
	t.Parallel()
	const step, size, most = 1 << 20, 48 << 20, 11 << 20
	kill := func(a, _ *device) { a.kill() }
	for name, c := range map[string]struct {
		old, recovered string
		flags          int
		end            func(a, b *device)
	}{
		"a download, killed": {"", "f (unfinished *)", os.O_CREATE, kill},
		"an update, killed":  {"old", "f", 0, kill},
		"an export, killed":  {"old", "f (unfinished *)", os.O_TRUNC, kill},
		"an export, stopped": {"old", "f (unfinished *)", os.O_TRUNC, func(a, _ *device) { a.Stop() }},
		"an export, evicted": {"old", "f (unfinished *)", os.O_TRUNC, func(a, b *device) {
			b.Run("evict", a.Name, "--yes")
			a.world.Eventually("it has unmounted", func() error { return errIf(a.mounted(), "it has not") })
			a.Stop()
			a.Join(b.Node)
		}},
		"a download, in a new circle": {"", "f (unfinished *)", os.O_CREATE, func(a, b *device) {
			a.kill()
			b.Stop()
			a.Init("--new-circle")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t)
			if c.old != "" {
				a.Put("f", c.old)
			}
			data, f := noise(size), a.open("f", os.O_WRONLY|c.flags)
			if c.flags != os.O_TRUNC {
				must(t, f.Truncate(size))
			}
			for at := 0; at < size; at += step {
				_, err := f.WriteAt(data[at:at+step], int64(at))
				must(t, err)
				if at == size/3 {
					a.awaitDrafts(1)
				}
				if n := a.draftBytes(); at >= size/3 && n > most {
					t.Fatalf("after %d bytes, the draft has %d", at+step, n)
				}
			}
			c.end(a, b)
			a.up()
			a.awaitDrafts(0)
			if !b.mounted() { // It is in the old circle.
				b = a
			} else {
				a.world.Settle(a.Node, b.Node)
				sync(a, b)
			}
			found, err := filepath.Glob(b.path(c.recovered))
			if err != nil || len(found) != 1 || b.read(filepath.Base(found[0])) != string(data) {
				t.Fatalf("the folder has %q, or has other bytes there", found)
			} else if c.flags == os.O_TRUNC {
				b.expect("f", c.old)
			}
		})
	}
}

func TestZerosThatAreWrittenInPlaceOutlastAKill(t *testing.T) {
	const size = 12 << 20
	a, _ := pair(t)
	a.write("image", string(noise(size)))
	want, f := make([]byte, size), a.open("image", os.O_RDWR)
	_, err := f.Write(want)
	must(t, err)
	a.world.Eventually("the draft gives way to the store", func() error {
		return errIf(len(a.drafts()) != 1 || a.draftBytes() > size/2, "it has not")
	})
	_, err = f.WriteAt(want[:copy(want, "header")], 0)
	must(t, err)
	a.kill()
	a.up()
	a.awaitDrafts(0)
	a.expectFiles(".", string(want))
}

func TestADraftTakesThePlaceOfItsHalfInAnotherTenure(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(a, b *device){
		"joined again": func(a, b *device) {
			b.Run("evict", a.Name, "--yes")
			a.world.Eventually("it has unmounted", func() error { return errIf(a.mounted(), "it has not") })
			a.Stop()
			a.Join(b.Node)
		},
		"a new circle": func(a, b *device) {
			a.kill()
			b.Stop()
			a.Init("--new-circle")
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "dd")
			_, write := a.writing("f")
			write("f", "part")
			sync(a, b)
			write("f", "partmore")
			a.sh(`sync -f .`)
			end(a, b)
			a.up()
			a.awaitDrafts(0)
			if b.mounted() {
				a.world.Settle(a.Node, b.Node)
				sync(a, b)
			}
			a.expectFiles(".", "partmore")
		})
	}
}
