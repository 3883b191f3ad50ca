package text

import (
	"slices"
	"strings"
)

// OfError returns an error's message with semicolons where errors.Join has put newlines,
// and without its repeats. A newline in a name stays, for Safe to show.
func OfError(err error) string {
	message := err.Error()
	var parts []error
	switch err := err.(type) { //nolint:errorlint // Each level is looked at in turn.
	case interface{ Unwrap() error }:
		parts = []error{err.Unwrap()}
	case interface{ Unwrap() []error }:
		parts = err.Unwrap()
	}
	if !strings.Contains(message, "\n") || slices.Contains(parts, nil) {
		return message
	}
	var raw, flat []string
	for _, part := range parts {
		line := OfError(part)
		if raw, message = append(raw, part.Error()), strings.Replace(message, part.Error(), line, 1); !slices.Contains(flat, line) {
			flat = append(flat, line)
		}
	}
	if err.Error() == strings.Join(raw, "\n") {
		return strings.Join(flat, "; ")
	}
	return message
}
