package circle

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
)

// A phrase is 128 random bits and a 16-bit checksum, spelt as nine words that
// can be read aloud. Each word alternates consonants of four bits with vowels
// of two, as proquints do.
const (
	phraseSecret = 16
	phraseWords  = phraseSecret/2 + 1
	wordLetters  = 5
)

var alphabets = [2]string{"bdfghjklmnprstvz", "aiou"}

// ErrMistyped means that the text is not a phrase of any circle.
var ErrMistyped = errors.New("the owner phrase is mistyped")

// NewPhrase generates an owner phrase.
func NewPhrase(rand io.Reader) (string, error) {
	secret := make([]byte, phraseSecret)
	if _, err := io.ReadFull(rand, secret); err != nil {
		return "", fmt.Errorf("making an owner phrase: %w", err)
	}
	data := append(secret, phraseChecksum(secret)...)
	words := make([]string, phraseWords)
	for w := range words {
		n := int(data[2*w])<<8 | int(data[2*w+1])
		var word [wordLetters]byte
		for i := wordLetters - 1; i >= 0; i-- {
			letters := alphabets[i%2]
			word[i], n = letters[n%len(letters)], n/len(letters)
		}
		words[w] = string(word[:])
	}
	return strings.Join(words, " "), nil
}

// OwnerKey derives the owner key from a phrase. Case, spacing and punctuation
// do not matter. The phrase is random enough to need no stretching.
func OwnerKey(phrase string) (ed25519.PrivateKey, error) {
	words := phraseFields(phrase)
	secret := decodePhrase([]byte(strings.Join(words, "")))
	if secret == nil {
		return nil, fmt.Errorf("%w: %s", ErrMistyped, findTypo(words))
	}
	seed := sha256.Sum256(append([]byte("lockbox owner key\x00"), secret...))
	return ed25519.NewKeyFromSeed(seed[:]), nil
}

// SplitPhrases parts several phrases that were given one after another. Any other text is one phrase.
func SplitPhrases(text string) (phrases []string) {
	words := phraseFields(text)
	if len(words) == 0 || len(words)%phraseWords != 0 {
		return []string{text}
	}
	for one := range slices.Chunk(words, phraseWords) {
		phrases = append(phrases, strings.Join(one, " "))
	}
	return phrases
}

func phraseFields(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !unicode.IsLetter(r) })
}

// decodePhrase returns the secret that the letters spell, or nil if they spell none.
func decodePhrase(letters []byte) []byte {
	if len(letters) != phraseWords*wordLetters {
		return nil
	}
	var data []byte
	for word := range slices.Chunk(letters, wordLetters) {
		n, ok := decodeWord(word)
		if !ok {
			return nil
		}
		data = append(data, byte(n>>8), byte(n))
	}
	if secret := data[:phraseSecret]; bytes.Equal(data[phraseSecret:], phraseChecksum(secret)) {
		return secret
	}
	return nil
}

func decodeWord(word []byte) (n int, ok bool) {
	for i, letter := range word {
		digit := strings.IndexByte(alphabets[i%2], letter)
		if digit < 0 {
			return 0, false
		}
		n = n*len(alphabets[i%2]) + digit
	}
	return n, len(word) == wordLetters
}

func phraseChecksum(secret []byte) []byte {
	sum := sha256.Sum256(append([]byte("lockbox phrase checksum\x00"), secret...))
	return sum[:2]
}
