package text

import (
	"regexp"
	"strings"
	"unicode"
)

// flagTags matches the invisible letters that make a black flag a region's, such as Scotland's.
var flagTags = regexp.MustCompile(`\x{1F3F4}[\x{E0030}-\x{E0039}\x{E0061}-\x{E007A}]{3,6}\x{E007F}`)

// flagAt returns the length of the region's flag that s starts with, or 0.
func flagAt(s string) int {
	const longest = 8 * 4
	if !strings.HasPrefix(s, "\U0001F3F4") {
		return 0
	}
	if at := flagTags.FindStringIndex(s[:min(len(s), longest)]); at != nil && at[0] == 0 {
		return at[1]
	}
	return 0
}

// isEmoji covers the whole of the blocks, so also emoji newer than Go's tables.
func isEmoji(r rune) bool { return r >= 0x1F000 && r <= 0x1FAFF }

func isRightToLeft(r rune) bool {
	return r >= 0x590 && unicode.In(r, unicode.Arabic, unicode.Hebrew, unicode.Syriac, unicode.Thaana, unicode.Nko)
}

// spells reports whether an invisible character is part of how a name is
// written, given the character before it. Persian and Indian words need joiners,
// as do emoji, and Thai and Khmer mark where a word ends. In a Latin word the same
// characters could only make two names look alike. The marks of direction,
// unlike the overrides, cannot reverse a word.
func spells(r, before rune, rightToLeft bool) bool {
	switch r {
	case '\u200c', '\u200d', '\u200b', '\u180e':
		return isEmoji(before) || before >= 0x590 && unicode.IsGraphic(before) &&
			!unicode.In(before, unicode.Latin, unicode.Greek, unicode.Cyrillic, unicode.Z, unicode.P)
	case '\u200e', '\u200f', '\u061c':
		return rightToLeft
	}
	return false
}
