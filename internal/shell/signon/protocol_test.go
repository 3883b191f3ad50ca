package signon

import (
	"encoding/json"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

// FuzzRequest checks that a request has a given founder's nonce only if it names that founder.
func FuzzRequest(f *testing.F) {
	known := circle.Founder{Device: circle.DeviceID{1}, Owner: org.Key{2}, Name: "laptop", KEM: make([]byte, circle.KEMSize)}
	encode := func(f circle.Founder) string { return string(must.Get(json.Marshal(NewRequest(Tokens{}, f, nil)))) }
	f.Add(encode(known))
	f.Fuzz(func(t *testing.T, body string) {
		var r Request
		if json.Unmarshal([]byte(body), &r) != nil {
			return
		}
		if got, err := r.Founder(); err == nil && (Nonce(org.Key{}, got) == Nonce(org.Key{}, known)) != (encode(got) == encode(known)) {
			t.Fatalf("the nonce does not bind %+v", got)
		}
	})
}

func TestOnlyLoopbackGoesWithoutTLS(t *testing.T) {
	for address, want := range map[string]bool{
		"https://id.example.com/tenant": true, "http://127.0.0.1:3000": true, "http://[::1]/": true,
		"http://id.example.com": false, "http://127.0.0.1.example.com": false, "file:///page.html": false, "--help": false, "https:": false, "": false,
	} {
		if err := CheckURL(address); (err == nil) != want {
			t.Errorf("%q: %v", address, err)
		}
	}
}
