package circle

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// findTypo says where words fall short of a phrase. It gives positions and never
// letters, since errors end up in logs.
func findTypo(words []string) string {
	const shape = "a phrase has nine words of five letters"
	letters := []byte(strings.Join(words, ""))
	if len(letters) == phraseWords*wordLetters && len(words) != phraseWords { // only the spacing is unusual
		words = nil
		for word := range slices.Chunk(letters, wordLetters) {
			words = append(words, string(word))
		}
	}
	var suspects []string
	for i, word := range words[:min(len(words), phraseWords)] {
		if _, ok := decodeWord([]byte(word)); !ok {
			suspects = append(suspects, strconv.Itoa(i+1))
		}
	}
	switch {
	case len(suspects) > 0 && len(suspects) <= phraseWords/2 && len(words) > 1:
		return "check word " + strings.Join(suspects, " and word ")
	case len(suspects) > 0:
		return shape
	case len(words) != phraseWords:
		return fmt.Sprintf("%s, and this has %d", shape, len(words))
	}
	for i := range words {
		if oneSlipAway(letters, i*wordLetters) {
			suspects = append(suspects, strconv.Itoa(i+1))
		}
	}
	for i := 1; i < len(words); i++ {
		swapped := slices.Clone(words)
		swapped[i-1], swapped[i] = words[i], words[i-1]
		if decodePhrase([]byte(strings.Join(swapped, ""))) != nil {
			return fmt.Sprintf("check the order of words %d and %d", i, i+1)
		}
	}
	if len(suspects) > 0 {
		return "check word " + strings.Join(suspects, " and word ")
	}
	return "more than one letter is wrong, so check every word"
}

// oneSlipAway reports whether the checksum would hold with one letter changed, or
// two exchanged, in the word that begins at start. Chance makes that true of one
// innocent word in about a thousand.
func oneSlipAway(letters []byte, start int) bool {
	for i := range wordLetters {
		try := slices.Clone(letters)
		for _, try[start+i] = range []byte(alphabets[i%2]) {
			if decodePhrase(try) != nil {
				return true
			}
		}
		for j := i + 2; j < wordLetters; j += 2 {
			try = slices.Clone(letters)
			try[start+i], try[start+j] = try[start+j], try[start+i]
			if decodePhrase(try) != nil {
				return true
			}
		}
	}
	return false
}
