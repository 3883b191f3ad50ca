package localname

import (
	"errors"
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
	if got := Strictest.Names([]string{"readme", "README"}); !slices.Equal(got, []string{Alias("readme"), "README"}) {
		t.Errorf("the names are %q", got)
	}
}

func TestNoAliasLeadsOutOfItsDirectory(t *testing.T) {
	for _, name := range []string{"..", ".", "", "a\x00"} {
		if got, _ := Original(Alias(name)); got != Alias(name) {
			t.Errorf("%q stands for %q", Alias(name), got)
		}
	}
}

func FuzzNames(f *testing.F) {
	for _, name := range []string{"note", "é.txt", "a:b", "con", ".x", "%41", "\xff.", "ß", strings.Repeat("?", 200), Alias("a.b?") + ".c"} {
		f.Add(name, "other")
	}
	f.Fuzz(func(t *testing.T, a, b string) {
		names := []string{a, b, a + ".", a + " ", strings.ToUpper(a), norm.NFD.String(a), Alias(a), strings.ToUpper(Alias(a + "."))}
		slices.Sort(names)
		names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return !valid(name) })
		for _, d := range []Disk{{}, {Folds: true, Unicode: true}, Strictest} {
			taken := map[string]string{}
			for i, local := range d.Names(names) {
				back, err := Original(local)
				if back != names[i] && (!errors.Is(err, ErrCut) || len(names[i]) < maxName/4) || !valid(local) || !d.Holds(local) {
					t.Fatalf("on %v, %q is called %q, which stands for %q, %v", d, names[i], local, back, err)
				}
				if other, met := taken[d.Key(local)]; met {
					t.Fatalf("on %v, %q and %q are one file", d, other, names[i])
				}
				taken[d.Key(local)] = names[i]
			}
		}
	})
}
