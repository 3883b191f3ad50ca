package text

import (
	"errors"
	"fmt"
	"testing"
)

func TestJoinedErrorsComeOnOneLine(t *testing.T) {
	a, b, named := errors.New("a"), errors.New("b"), errors.New("no file x\ny")
	for want, err := range map[string]error{
		"a":               errors.Join(errors.Join(a, a), a),
		"step: a; b":      fmt.Errorf("step: %w", errors.Join(a, b)),
		"a; no file x\ny": errors.Join(a, named),
	} {
		if got := OfError(err); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
