package web

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestOnlyANewWarningMakesAFormStale(t *testing.T) {
	r := httptest.NewRequest(http.MethodPost, "/?for="+warned(mark("laptop"), []string{"a", "b"}), nil)
	for _, c := range []struct {
		fact     string
		warnings []string
		stale    bool
	}{{"laptop", []string{"a", "b"}, false}, {"laptop", []string{"b"}, false}, {"laptop", []string{"a", "c"}, true}, {"tablet", []string{"a", "b"}, true}} {
		if err := drawnFor(r, warned(mark(c.fact), c.warnings)); (err != nil) != c.stale {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}
