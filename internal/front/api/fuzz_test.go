package api

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// Each tag that is accepted must stand in the header as it was read.
func FuzzTags(f *testing.F) {
	for _, seed := range []string{"*", `"a", W/"b"`, "0f, 1e", `"unclosed`} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, header string) {
		got, err := parseTags(&http.Request{Header: http.Header{"If-Match": {header}}}, "If-Match")
		for _, tag := range append(got.strong, got.weak...) {
			if err == nil && (got.any || !strings.Contains(header, tag) || strings.ContainsAny(tag, `" `)) {
				t.Errorf("%q gave %+v", header, got)
			}
		}
	})
}

// A body that is accepted must mean the same to any other reader of JSON.
func FuzzBody(f *testing.F) {
	for _, seed := range []string{`{"device": "a"}`, `{"device": "a", "Device": "b"}`, `{} {}`, `null`} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, body string) {
		got, err := readJSON[map[string]string](httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)))
		var want map[string]string
		if err == nil && (json.Unmarshal([]byte(body), &want) != nil || want == nil || !maps.Equal(got, want)) {
			t.Errorf("%q gave %v", body, got)
		}
	})
}
