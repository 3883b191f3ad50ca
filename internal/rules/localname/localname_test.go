package localname

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/unicode/norm"
)

func valid(name string) bool {
	return name != "" && name != "." && name != ".." && len(name) <= maxName && !strings.ContainsAny(name, "/\x00")
}

func TestOnlyWhatADiskCannotHoldGetsAnAlias(t *testing.T) {
	for name, want := range map[string]string{
		"notes.txt": "notes.txt", "100%": "100%", "x (lockbox 00000000)": "x (lockbox 00000000)", "console": "console",
		"what?.txt": "what%3F (lockbox ", "note.": "note%2E (lockbox ", "note ": "note%20 (lockbox ",
		"NUL.tar.gz": "%4EUL.tar (lockbox ", "\xff": "%FF (lockbox ",
	} {
		if got := Strictest.Name(name); !strings.HasPrefix(got, want) || (got == name) != (want == name) || (Disk{}).Name(name) != name {
			t.Errorf("%q is called %q", name, got)
		}
	}
}

func TestNoAliasLeadsOutOfItsDirectory(t *testing.T) {
	for _, name := range []string{"..", ".", "", "a\x00"} {
		if got, _ := Original(Alias(name)); got != Alias(name) {
			t.Errorf("%q stands for %q", Alias(name), got)
		}
	}
}

func TestLookupFoldsCaseAndForm(t *testing.T) {
	dir := Windows.Dir([]string{"readme", "README", "caf\u00e9", "a?"})
	for local, want := range map[string]string{
		"ReadMe": "README", "readme": "README", Alias("readme"): "readme", strings.ToUpper(Alias("readme")): "readme",
		Alias("README"): "README", "CAFE\u0301": "caf\u00e9", Alias("a?"): "a?",
	} {
		if got, found := dir.Find(local); got != want || !found {
			t.Errorf("%q leads to %q, %v", local, got, found)
		}
	}
	for local, want := range map[string]string{"New": "New", Alias("b?"): "b?"} {
		if got, found := dir.Find(local); got != want || found {
			t.Errorf("%q would make %q, %v", local, got, found)
		}
	}
}

func TestASaveByRenameNeverHitsATwin(t *testing.T) {
	dir := Windows.Dir([]string{"readme"})
	dir.Add("README")
	dir.Remove("readme")
	for _, local := range []string{"readme", "README"} {
		if got, found := dir.Find(local); got != "readme" || found {
			t.Errorf("%q leads to %q, %v", local, got, found)
		}
	}
}

func TestRenameChangesASpellingButReplacesNoTwin(t *testing.T) {
	dir := Windows.Dir([]string{"A", "a", "b"})
	for _, c := range [][3]string{{"b", "B", "B"}, {"b", "a", "A"}, {"b", "c", "c"}, {"A", "a", "A"}, {"b", Alias("a"), "a"}, {"a", strings.ToUpper(Alias("a")), "a"}} {
		if got := dir.Target(c[0], c[1]); got != c[2] {
			t.Errorf("a rename of %q to %q goes to %q", c[0], c[1], got)
		}
	}
}

// kin returns names that a disk may confuse.
func kin(a, b string) []string {
	names := append(Forms(a), a, b, a+".", a+" ", strings.ToUpper(a), Alias(a), norm.NFD.String(Alias(a)), strings.ToUpper(Alias(a+".")))
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return !valid(name) })
}

var disks = []Disk{{}, {Folds: true, Unicode: true}, Windows, Strictest}

func TestANameKeepsItsLocalOneWhateverComesAndGoes(t *testing.T) {
	names := kin("caf\u00e9", "Caf\u00e9")
	for seed := range uint64(40) {
		rng, dir, shown := rand.New(rand.NewPCG(seed, 0)), disks[seed%4].Dir(nil), map[string]string{}
		for range 50 {
			if name := names[rng.IntN(len(names))]; rng.IntN(2) == 0 {
				dir.Remove(name)
				delete(shown, name)
			} else if dir.Add(name); shown[name] == "" {
				shown[name] = dir.Local(name)
			}
			for name, local := range shown {
				if got, found := dir.Find(local); got != name || !found || dir.Local(name) != local {
					t.Fatalf("seed %d: %q was %q, which leads to %q, and is now %q", seed, name, local, got, dir.Local(name))
				}
			}
			for _, local := range names {
				if got, found := dir.Find(local); found != (shown[got] != "") {
					t.Fatalf("seed %d: among %q, %q leads to %q, %v", seed, shown, local, got, found)
				}
			}
		}
	}
}

func FuzzNames(f *testing.F) {
	for _, name := range []string{
		"note", "\u00e9.txt", "\u00e9e\u0301", "?\u0307", "a:b", "con", ".x", "%41", "\xff.", "ß", strings.Repeat("?", 200), Alias("a.b?") + ".c",
	} {
		f.Add(name, "other")
	}
	f.Fuzz(func(t *testing.T, a, b string) {
		names := kin(a, b)
		for _, d := range disks {
			dir, taken := d.Dir(names), map[string]string{}
			for _, name := range names {
				local := dir.Local(name)
				if back, found := dir.Find(local); back != name || !found || !valid(local) || !d.Holds(local) {
					t.Fatalf("on %v, %q is called %q, which leads to %q", d, name, local, back)
				}
				spellings := []string{local}
				if d.Respells && local != name {
					spellings = Forms(local)
				}
				for _, local := range spellings {
					if back, err := Original(local); back != name && (!errors.Is(err, ErrCut) || len(name) < maxName/4) {
						t.Fatalf("on %v, %+q is called %+q, which stands for %+q, %v", d, name, local, back, err)
					}
				}
				if other, met := taken[d.Key(local)]; met {
					t.Fatalf("on %v, %q and %q are one file", d, other, name)
				}
				taken[d.Key(local)] = name
			}
		}
	})
}
