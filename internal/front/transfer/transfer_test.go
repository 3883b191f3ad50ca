//go:build linux

package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lockbox/internal/rules/localname"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func dir(path string) *Item { return &Item{Path: path, Mode: fs.ModeDir | 0o755} }

func file(path, data string) *Item {
	return &Item{Path: path, Mode: 0o644, Size: int64(len(data)), Data: []byte(data)}
}

func link(path, target string) *Item {
	return &Item{Path: path, Mode: fs.ModeSymlink | 0o777, Target: target}
}

func extract(target string, items ...*Item) (warnings []string, err error) {
	var mu sync.Mutex
	x := Extraction{Warn: func(message string) {
		mu.Lock()
		defer mu.Unlock()
		warnings = append(warnings, message)
	}}
	err = x.Run(func(yield func(*Item, error) bool) {
		for _, it := range items {
			if !yield(it, nil) {
				return
			}
		}
	}, target, "fallback")
	return warnings, err
}

// contents maps each file and link below root to its bytes or target.
func contents(t *testing.T, root string) map[string]string {
	t.Helper()
	found := map[string]string{}
	must(t, filepath.WalkDir(root, func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		name := strings.TrimPrefix(path, root+"/")
		if d.Type() == fs.ModeSymlink {
			found[name], err = os.Readlink(path)
			return err
		}
		data, err := os.ReadFile(path)
		found[name] = string(data)
		return err
	}))
	return found
}

func TestTreeSurvivesDiskAndTar(t *testing.T) {
	when := time.Unix(1e9, 123456789)
	want := []*Item{
		dir("."), dir("empty"), dir("a"), file("a/\xff\n-x", "odd"), file("a/"+strings.Repeat("я", 127), ""),
		file("large", strings.Repeat("x", smallFile+1)), link("a/out", "../../elsewhere"),
	}
	want[2].Mode, want[3].Mode = fs.ModeDir|0o750, 0o755
	for _, it := range want {
		it.MTime = when
	}
	source := filepath.Join(t.TempDir(), "source")
	if unix.Setxattr(filepath.Dir(source), "user.probe", nil, 0) == nil {
		want[3].Xattrs = map[string][]byte{"user.a=b%3D": {0, 0xff}, "user.empty": {}}
	}
	_, err := extract(source, want...)
	must(t, err)

	var stream bytes.Buffer
	w := NewTarWriter(&stream)
	for it, err := range Scan(source) {
		must(t, errors.Join(err, it.Err, w.WriteItem(it, new(Progress))))
	}
	must(t, w.Close())

	describe := func(it *Item) string {
		if it.Target != "" {
			it.MTime = when
		}
		return fmt.Sprint(it.Mode, it.MTime.UnixNano(), it.Xattrs, it.Target, it.Size, string(it.Data))
	}
	got := map[string]string{}
	for r := NewTarReader(&stream); ; {
		it, err := r.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		must(t, err)
		it.Data, err = io.ReadAll(r.Body())
		must(t, err)
		got[it.Path] = describe(it)
	}
	for _, it := range want {
		if got[it.Path] != describe(it) {
			t.Errorf("%q is %.200s, want %.200s", it.Path, got[it.Path], describe(it))
		}
	}
	if len(got) != len(want) {
		t.Errorf("got %q", slices.Sorted(maps.Keys(got)))
	}
}

func TestScanReportsAPipeAndCarriesOn(t *testing.T) {
	source := t.TempDir()
	must(t, errors.Join(unix.Mkfifo(source+"/pipe", 0o600), os.WriteFile(source+"/file", nil, 0o600)))
	failed := map[string]bool{}
	for it, err := range Scan(source) {
		must(t, err)
		failed[it.Path] = errors.Is(it.Err, errUnsupported)
	}
	if want := map[string]bool{".": false, "file": false, "pipe": true}; !maps.Equal(failed, want) {
		t.Errorf("got %v, want %v", failed, want)
	}
}

// A disk that folds names answers a second spelling just as any disk answers
// the same name twice.
func TestNamesThatCollideOverwriteNothing(t *testing.T) {
	target, long := t.TempDir(), strings.Repeat("я", 125)+".txt"
	warnings, err := extract(target,
		dir("."), file("x.txt", "1"), file("x.txt", "2"), file(long, "3"), file(long, "4"),
		dir("d"), file("d/f", "5"), dir("d"), file("d/f", "6"))
	must(t, err)
	got := contents(t, target)
	if values := strings.Join(slices.Sorted(maps.Values(got)), ""); values != "123456" || len(warnings) != 3 {
		t.Errorf("wrote %q and warned %q", got, warnings)
	}
	if got[localname.Alias("x.txt")] == "" {
		t.Errorf("the copy lost its extension: %q", got)
	}
}

func TestAliasesAreKeptByTheNextGetAndTurnedBackByAScan(t *testing.T) {
	target, odd := t.TempDir(), localname.Alias("copied")
	_, err := extract(target, dir("."), file("x", "X"), file("x", "X"), dir("d"), dir("d"), file(odd, "1"))
	must(t, errors.Join(err, os.Remove(target+"/x"), os.Remove(target+"/d")))
	_, err = extract(target, dir("."), file("x", "2"), dir("d"), file("d/f", "3"), file(odd, "4"))
	must(t, err)
	got := map[string]string{}
	for it, err := range Scan(target) {
		must(t, errors.Join(err, it.Err))
		got[it.Path] += string(it.Data)
	}
	if want := map[string]string{".": "", "x": "2", "d": "", "d/f": "3", odd: "4"}; !maps.Equal(got, want) {
		t.Errorf("the scan of %q gives %q", contents(t, target), got)
	}
}

func TestNothingIsWrittenOutsideTheTarget(t *testing.T) {
	for name, items := range map[string][]*Item{
		"dots":           {file("../evil", "x"), dir(".."), file("../evil", "x")},
		"absolute":       {file("/evil", "x")},
		"through a link": {link("l", "../outside"), file("l/evil", "x")},
		"link then dir":  {link("l", "../outside"), dir("l"), file("l/evil", "x")},
		"onto a link":    {link("l", "../outside/evil"), file("l", "x")},
		"old link, dir":  {dir("old"), file("old/evil", "x")},
		"old link, file": {file("old", "x")},
	} {
		t.Run(name, func(t *testing.T) {
			top := t.TempDir()
			must(t, errors.Join(os.Mkdir(top+"/outside", 0o700), os.Mkdir(top+"/target", 0o700),
				os.Symlink("../outside", top+"/target/old")))
			_, err := extract(top+"/target", append([]*Item{dir(".")}, items...)...)
			for path := range contents(t, top) {
				if !strings.HasPrefix(path, "target/") {
					t.Errorf("wrote %s (error: %v)", path, err)
				}
			}
		})
	}
}

func TestOnlyAWholeFileReplacesAnOldOne(t *testing.T) {
	target := t.TempDir()
	_, err := extract(target, dir("."), file("a", "old"), file("b", "old"))
	must(t, err)
	broken := file("a", "")
	broken.WriteData = func(w io.Writer) (int64, error) {
		n, err := io.WriteString(w, "half")
		return int64(n), errors.Join(err, io.ErrUnexpectedEOF)
	}
	if _, err = extract(target, dir("."), broken, file("b", "new")); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("got %v, want the reader's error", err)
	}
	_, err = extract(target, file(".", "inside"))
	must(t, err)
	if got, want := contents(t, target), map[string]string{"a": "old", "b": "new", "fallback": "inside"}; !maps.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestPrivateTreeIsPrivateWhileItIsWritten(t *testing.T) {
	defer unix.Umask(unix.Umask(0o022))
	target := filepath.Join(t.TempDir(), "new", "private") + "/"
	secret := file("secret", "")
	secret.WriteData = func(io.Writer) (int64, error) {
		info, err := os.Stat(target)
		if err == nil && info.Mode().Perm() != 0o700 {
			err = fmt.Errorf("its directory is %v", info.Mode())
		}
		return 0, err
	}
	_, err := extract(target, &Item{Path: ".", Mode: fs.ModeDir | 0o700}, secret)
	must(t, err)
}

func TestWindowsModesAreNotOpenToAll(t *testing.T) {
	for mode, want := range map[fs.FileMode]fs.FileMode{0o666: 0o644, 0o444: 0o444, fs.ModeDir | 0o777: fs.ModeDir | 0o755} {
		if got := portableMode(mode, "windows"); got != want || portableMode(mode, "linux") != mode {
			t.Errorf("%v becomes %v, want %v", mode, got, want)
		}
	}
}

func TestMapOfManyHolesStaysSmallAndCoversTheData(t *testing.T) {
	const count, stride = 5 * maxExtents, 3 * blockSize
	var m extentMap
	for i := range int64(count) {
		m.add(Extent{i*stride + i/1000<<30, 1})
	}
	extents := m.finish(1 << 40)
	if len(extents) != count/1000+1 || extents[1] != (Extent{1000*stride + 1<<30, 999*stride + 1}) {
		t.Errorf("got %d extents, starting %v", len(extents), extents[:2])
	}
}

func FuzzReadItem(f *testing.F) {
	var stream bytes.Buffer
	w := NewTarWriter(&stream)
	stub := file("a/stub", "")
	stub.Version, stub.Xattrs = "01", map[string][]byte{"user.x": {1}}
	holed := file("holed", "x")
	holed.Size, holed.Extents = 9, []Extent{{4, 1}, {9, 0}}
	if err := errors.Join(w.WriteItem(dir("a"), new(Progress)), w.WriteItem(holed, new(Progress)), w.WriteStub(stub), w.WriteItem(file("b", "x"), new(Progress)), w.Close()); err != nil {
		f.Fatal(err)
	}
	f.Add(stream.Bytes())
	f.Fuzz(func(t *testing.T, stream []byte) {
		for it, err := range FromTar(bytes.NewReader(stream), nil) {
			if err == nil && !filepath.IsLocal(it.Path) {
				t.Fatalf("accepted %q", it.Path)
			}
		}
	})
}
