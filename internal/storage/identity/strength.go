package identity

import (
	"fmt"
	"strings"
	"unicode/utf8"
)

// Whoever has a stolen disk can guess at its passphrase without limit. These
// floors apply to a new one only, so every existing home still opens.
const (
	minCharacters = 12
	minFresh      = 9
)

// checkStrength refuses a passphrase that is short, or long only by repeating
// or counting.
func checkStrength(passphrase []byte) error {
	const advice = "use four or more unrelated words, or random characters"
	runes := []rune(strings.TrimSpace(string(passphrase)))
	if !utf8.Valid(passphrase) { // a file of random bytes
		runes = runes[:0]
		for _, b := range passphrase {
			runes = append(runes, rune(b))
		}
	}
	if len(runes) < minCharacters {
		return fmt.Errorf("the passphrase is too short, at under %d characters: %s", minCharacters, advice)
	}
	fresh := map[[2]rune]bool{} // pairs of neighbours that are not alike or consecutive
	for i, r := range runes[1:] {
		if step := r - runes[i]; step < -1 || step > 1 {
			fresh[[2]rune{runes[i], r}] = true
		}
	}
	if 1+len(fresh) < minFresh {
		return fmt.Errorf("the passphrase is too easy to guess, since it repeats or counts: %s", advice)
	}
	return nil
}
