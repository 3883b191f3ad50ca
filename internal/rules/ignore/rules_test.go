package ignore

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"lockbox/internal/base/must"
)

func TestRulesHoldHoweverTheyAreSaved(t *testing.T) {
	const text = "*.o\n# é\nPrivé/\n"
	in := func(e encoding.Encoding, text string) string { return must.Get(e.NewEncoder().String(text)) }
	crlf := strings.ReplaceAll(text, "\n", "\r\n")
	for name, form := range map[string]struct{ data, flaw string }{
		"plain":          {data: text},
		"CRLF":           {data: crlf},
		"CR":             {data: strings.ReplaceAll(text, "\n", "\r")},
		"no last end":    {data: strings.TrimSpace(text)},
		"trailing space": {data: strings.ReplaceAll(text, "\n", " \r\n")},
		"mark":           {data: "\ufeff" + crlf},
		"UTF-16LE":       {data: in(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), crlf)},
		"UTF-16BE":       {data: in(unicode.UTF16(unicode.BigEndian, unicode.UseBOM), text)},
		"accent apart":   {data: strings.ReplaceAll(text, "é", "e\u0301")},
		"Windows-1252":   {in(charmap.Windows1252, crlf), "line 3 is not UTF-8"},
		"bad pattern":    {text + "[[:nope:]]\n", "line 4 matches nothing"},
	} {
		decoded, flaw, err := Decode([]byte(form.data))
		if err != nil || !strings.HasPrefix(flaw, form.flaw) || (flaw == "") != (form.flaw == "") {
			t.Errorf("%s gave %q and %v", name, flaw, err)
		}
		r := Compile([]Level{{Dir: "d", Texts: [][]byte{decoded}}})
		for path, want := range map[string]bool{"d/a.o": true, "d/Privé/tax": true, "d/Prive\u0301/tax": true, "d/a.c": false, "d/Public/a": false} {
			if r.Cover(path, false) != want {
				t.Errorf("%s: covering %q is not %t", name, path, want)
			}
		}
	}
	if _, _, err := Decode([]byte(in(unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM), text))); !errors.Is(err, ErrNotText) {
		t.Errorf("UTF-16 with no mark gave %v", err)
	}
}

func TestWhatEitherSideOfAConflictCoversIsCovered(t *testing.T) {
	r := Compile([]Level{{Texts: [][]byte{[]byte("*.log\n!mine\n"), []byte("!keep.log\nmine\n")}}, {Dir: "d", Texts: [][]byte{[]byte("!a.log")}}})
	for path, want := range map[string]bool{"d/keep.log": true, "d/mine": true, "d/a.log": false, "d/other": false} {
		if r.Cover(path, false) != want {
			t.Errorf("covering %q is not %t", path, want)
		}
	}
}

func TestUnreadRulesCoverAllButTheFilesThatWouldRepairThem(t *testing.T) {
	r := Compile([]Level{{Unread: true, Via: []string{".gitignore"}}})
	if !r.Cover("a", false) || r.Match("a", false) || r.Cover(".gitignore", false) || r.Cover(FileName, false) {
		t.Error("they do not")
	}
}

func TestEditorsNames(t *testing.T) {
	for to, want := range map[string]bool{
		"d/out~": true, "d/out.bak": true, "d/out.1": true, "d/#out#": true, "d/out___jb_old___": true, "d/ouz~": true, "e/out~": true,
		"d/output": false, "d/layout": false, "e/out-1": false, "d/app": false,
	} {
		if SetsAside("d/out", to) != want {
			t.Errorf("setting aside as %q is not %t", to, want)
		}
	}
	for name, want := range map[string]bool{"d/key~": true, "d/.key.swp": true, "d/#key#": true, "d/key.example": false, "key~": false} {
		if slices.Contains(Originals(name), "d/key") != want {
			t.Errorf("%q has the originals %q", name, Originals(name))
		}
	}
}
