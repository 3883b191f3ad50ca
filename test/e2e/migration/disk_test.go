//go:build linux

package migration

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	mrand "math/rand/v2"
	"os"
	"path"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
	"lockbox/internal/storage/identity"
	"lockbox/internal/storage/store"
	"lockbox/test/sim/simdisk"
)

// A simulated is one of the homes, to be put on disks that can fail.
type simulated struct {
	t    *testing.T
	dir  string
	keys *identity.Keys
	want view
	now  time.Time
}

func simulate(t *testing.T, archive, name string) *simulated {
	t.Helper()
	t.Parallel()
	h := thaw(t, archive)
	keys, err := identity.Load(disk.Dir(h.Path(name)), identity.KeysFile, identity.Passphrase(bytes.TrimSpace(h.ReadFile("unlock"))))
	must(t, err)
	return &simulated{t, h.Path(name), keys, h.Views[name], time.Now()}
}

// disk returns a fresh copy of the home.
func (s *simulated) disk(seed int) *simdisk.Disk {
	d := simdisk.New(mrand.New(mrand.NewPCG(uint64(seed), 0)))
	s.copyTo(d)
	return d
}

func (s *simulated) copyTo(d *simdisk.Disk) {
	fsys, home := d.Mount(), os.DirFS(s.dir)
	must(s.t, fs.WalkDir(home, ".", func(name string, e fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		} else if e.IsDir() {
			return errors.Join(fsys.Mkdir(name), fsys.SyncDir(path.Dir(name)))
		}
		data, err := fs.ReadFile(home, name)
		return cmp.Or(err, disk.WriteFile(fsys, name, data))
	}))
}

func (s *simulated) open(d *simdisk.Disk) (*replica.Replica, error) {
	return replica.Open(replica.Config{
		Disk: d.Mount(), Circle: s.keys.Circle, Tenure: s.keys.Tenure, Sign: s.keys.Sign, KEM: s.keys.KEMs(), Offline: true,
		Now: func() time.Time { return s.now }, Rand: rand.Reader, Retention: retention, Wake: func(replica.Job) {},
	})
}

// describe is describeAsItIs, once a disk has room and no faults.
func (s *simulated) describe(d *simdisk.Disk) map[string]string {
	s.t.Helper()
	d.Before, d.Full = nil, 0
	return s.describeAsItIs(d)
}

// describeAsItIs opens a disk, and returns all that its folder and its history hold.
func (s *simulated) describeAsItIs(d *simdisk.Disk) map[string]string {
	s.t.Helper()
	r, err := s.open(d)
	must(s.t, err)
	must(s.t, replica.Check(r))
	r.DialsSettled()
	f, found := files.New(r, content.NewCodec(s.keys.ChunkSecret, rand.Reader)), map[string]string{}
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	for path := range s.want.History {
		history, err := f.History().Of(ctx, path)
		must(s.t, err)
		for _, e := range history {
			if found[path] += fmt.Sprint(e.ID, e.Current, e.Path); e.Kind == folder.File {
				file, err := f.History().Open(ctx, path, e.ID.String())
				must(s.t, err)
				data, err := io.ReadAll(io.NewSectionReader(file, 0, file.Size()))
				must(s.t, errors.Join(err, file.Close()))
				found[path] += digest(string(data))
			}
		}
	}
	must(s.t, f.Walk(ctx, "", true, func(e files.Entry, _ files.Presence) error { found[e.Path] += " is " + e.ID.String(); return nil }))
	must(s.t, r.View(func(t *folder.Tree) { found["/"] = fmt.Sprint(t.Files.Len(), t.Past.Len()) }))
	must(s.t, r.Close())
	if store.HasOldIndex(d.Mount(), s.keys.Tenure) {
		s.t.Fatal("the old index is still there")
	}
	return found
}

// crashes calls check with each disk that a kill or a power cut can leave while a home
// is opened, and returns how many changes that takes.
func (s *simulated) crashes(check func(*simdisk.Disk, string)) int {
	for at := 0; ; at++ {
		for seed, end := range []func(*simdisk.Disk){(*simdisk.Disk).Kill, (*simdisk.Disk).CutPower, (*simdisk.Disk).CutPower} {
			d, left, where := s.disk(3*at+seed), at, ""
			d.Before = func(op simdisk.Op, name string) error {
				if left--; left == -1 {
					where = fmt.Sprintf("crash %d at %s %s", seed, op, name)
					d.Kill()
				}
				return nil
			}
			if _, _ = s.open(d); where == "" {
				return at
			}
			end(d)
			check(d, where)
		}
	}
}

func TestACrashAtAnyWriteLosesNothing(t *testing.T) {
	s := simulate(t, archive, "laptop")
	want := s.describe(s.disk(0))
	n := s.crashes(func(d *simdisk.Disk, where string) { wantSame(t, where, s.describe(d), want) })
	if t.Log(n, "changes"); n < 20 || len(want) < len(s.want.Entries) {
		t.Errorf("%d changes were tried, on %d paths", n, len(want))
	}
}

func digests(d *simdisk.Disk) map[string]string {
	found := map[string]string{}
	for name, data := range d.Files() {
		found[name] = digest(string(data))
	}
	return found
}

func TestAnUpgradeWithTooLittleRoomTouchesNothing(t *testing.T) {
	s := simulate(t, archive, "laptop")
	must(t, os.Truncate(s.dir+"/store/reserve", 0)) // as on a disk that has been full before
	want, before := s.describe(s.disk(0)), digests(s.disk(0))
	for room, refused := int64(0), 0; ; room, refused = room+16<<10, refused+1 {
		d := s.disk(0)
		d.Full = d.Used() + room
		r, err := s.open(d)
		if err == nil {
			must(t, r.Close())
			if wantSame(t, "the first that fits", s.describe(d), want); refused < 3 {
				t.Fatalf("only %d sizes were too small", refused)
			}
			return
		} else if !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), "Nothing has been changed") {
			t.Fatalf("with %d bytes free: %v", room, err)
		}
		wantSame(t, fmt.Sprint("the disk with ", room), digests(d), before)
	}
}

func TestADiskThatFillsDuringAnUpgradeLosesNothing(t *testing.T) {
	s := simulate(t, archive, "laptop")
	must(t, os.Truncate(s.dir+"/store/reserve", 0))
	want := s.describe(s.disk(0))
	for room := int64(0); ; room += 4 << 10 {
		d := s.disk(0)
		full := d.Used() + room
		d.Before = func(op simdisk.Op, _ string) error { d.Full = full; return nil } // once it has checked, and begins to write
		r, err := s.open(d)
		if err == nil {
			if must(t, r.Close()); room == 0 {
				t.Fatal("the disk never filled")
			}
			return
		} else if !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("with %d bytes free: %v", room, err)
		}
		wantSame(t, fmt.Sprint("after ", room), s.describe(d), want)
	}
}

func TestABackupCopiedOverAMigratedHomeTakesNothingAway(t *testing.T) {
	s := simulate(t, archive, "laptop")
	d := s.disk(0)
	r, err := s.open(d)
	must(t, err)
	r.DialsSettled()
	f := files.New(r, content.NewCodec(s.keys.ChunkSecret, rand.Reader))
	_, err = f.Put(t.Context(), "since", strings.NewReader("only in format 2"), files.PutOptions{})
	must(t, err)
	_, err = f.Remove(t.Context(), "plain", false)
	must(t, errors.Join(err, r.Close()))
	want := s.describe(d)

	s.copyTo(d)
	d.Before = func(op simdisk.Op, name string) error {
		if strings.HasSuffix(name, "removing.tmp") && !strings.Contains(name, "-2/") {
			return syscall.ENOSPC
		}
		return nil
	}
	if _, err := s.open(d); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("a full disk gives %v", err)
	}
	if got := s.describe(d); !maps.Equal(got, want) || got["since"] == "" {
		wantSame(t, "the laptop", got, want)
		t.Fail()
	}
}

func TestAHomeWithNoLogMigratesOnceItHasOne(t *testing.T) {
	t.Parallel()
	h := thaw(t, archive)
	shell(t, "sh", "-c", `rm "$0"/identity/log "$0"/store/index-*/log`, h.nodes["laptop"].Home)
	all := h.up(members...)
	h.settle(all...)
	for _, n := range all {
		wantSame(t, n.Name, look(n).Entries, h.Views["merged"].Entries)
	}
	wantNoOldIndex(t, all[1])
}

func TestAHomeWithNoChunksReplacesNothingThatItCannotSupply(t *testing.T) {
	t.Parallel()
	h := thaw(t, archive)
	shell(t, "rm", "-r", h.nodes["laptop"].Home+"/store/chunks")
	for _, n := range h.up("desktop", "laptop") {
		if got := contents(n); got["notes"] != "third notes" || got["both"] != "from the desktop" {
			t.Errorf("%s has %q", n.Name, got)
		}
	}
}
