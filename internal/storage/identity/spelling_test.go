package identity

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"lockbox/internal/base/must"
)

func TestTheSameWordsOpenAHome(t *testing.T) {
	const words, apart = "caf\u00e9 tractor violet ma\u00f1ana", "cafe\u0301 tractor violet man\u0303ana"
	inFile := func(content string) Secret {
		file := filepath.Join(t.TempDir(), "unlock")
		if err := os.WriteFile(file, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return &secret{source: user{file: file}}
	}
	wide := must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(words + "\r\n"))
	home := must.Get(Seal(inFile("\t"+apart+"  \n"), nil))
	for _, typed := range []string{words, apart, byteOrderMark + words, words + " \n", words + "\n  \n", wide} {
		if _, err := Open(inFile(typed), home); err != nil {
			t.Errorf("%q: %v", typed, err)
		}
	}
	if _, err := Open(inFile("cafe tractor violet manana"), home); !errors.Is(err, ErrLocked) {
		t.Errorf("other words give %v", err)
	}
	for _, asItCame := range []string{apart, words + " ", byteOrderMark + words} {
		earlier := must.Get(Seal(Passphrase([]byte(asItCame)), nil))
		for _, typed := range []string{asItCame, words} {
			if _, err := Open(inFile(typed), earlier); err != nil {
				t.Errorf("%q, on a home of an earlier release under %q: %v", typed, asItCame, err)
			}
		}
	}
}
