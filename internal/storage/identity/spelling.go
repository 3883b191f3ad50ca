package identity

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/unicode/norm"
)

const byteOrderMark = "\ufeff"

// canonical returns the form of a passphrase that a new home is sealed under, which is the
// same whatever keyboard or editor it came from. Bytes that are no text stay as they are.
func canonical(typed []byte) []byte {
	// The decoder refuses anything without UTF-16's mark.
	if text, err := unicode.UTF16(unicode.LittleEndian, unicode.ExpectBOM).NewDecoder().Bytes(typed); err == nil && len(text) > 0 {
		typed = text
	}
	if !utf8.Valid(typed) {
		return typed
	}
	return norm.NFC.Bytes(bytes.TrimSpace(bytes.TrimPrefix(typed, []byte(byteOrderMark))))
}

// spellings returns what a home may be sealed under if these words are its passphrase.
// Releases before 0.2.0 took the bytes as they came.
func spellings(typed []byte) (forms [][]byte) {
	words := canonical(typed)
	for _, form := range [][]byte{typed, words, norm.NFD.Bytes(words), slices.Concat(words, []byte(" ")), slices.Concat([]byte(byteOrderMark), words)} {
		if !slices.ContainsFunc(forms, func(other []byte) bool { return bytes.Equal(form, other) }) {
			forms = append(forms, form)
		}
	}
	return forms
}
