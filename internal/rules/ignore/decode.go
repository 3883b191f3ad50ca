package ignore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/git-pkgs/gitignore"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// MaxSize is the size of the largest rules file that is read.
const MaxSize = 1 << 20

// MaxLinks is how many symbolic links are followed on the way to a rules file.
const MaxLinks = 8

// The reasons why a file holds no rules.
var (
	ErrTooLarge = errors.New("it is over 1 MiB")
	ErrNotText  = errors.New("it is not text, or is UTF-16 with no byte order mark, so save it as UTF-8")
)

// Decode returns a rules file as UTF-8 lines. flaw describes the first line that may not
// do what its author meant, and the rest hold all the same. With err, none does.
func Decode(data []byte) (text []byte, flaw string, err error) {
	data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil || bytes.IndexByte(data, 0) >= 0 {
		return nil, "", ErrNotText
	}
	if !bytes.Contains(data, []byte("\n")) { // Otherwise a CR may be in a pattern, as for the "Icon\r" of macOS.
		data = bytes.ReplaceAll(data, []byte("\r"), []byte("\n"))
	}
	number := 0
	for line := range bytes.Lines(norm.NFC.Bytes(data)) {
		if number++; line[0] != '#' && !utf8.Valid(line) {
			flaw = cmp.Or(flaw, fmt.Sprintf("line %d is not UTF-8, so save the file as UTF-8", number))
			if line[0] != '!' { // The bytes stand for some letters, in an encoding that is unknown.
				line = bytes.ToValidUTF8(line, []byte("*"))
			}
		}
		text = append(text, line...)
	}
	m := gitignore.New("")
	if m.AddPatterns(text, ""); len(m.Errors()) > 0 {
		flaw = cmp.Or(flaw, fmt.Sprintf("line %d matches nothing (%s)", m.Errors()[0].Line, m.Errors()[0].Message))
	}
	return text, flaw, nil
}
