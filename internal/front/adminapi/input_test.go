package adminapi

import (
	"encoding/json"
	"testing"
)

func FuzzFieldsOf(f *testing.F) {
	for _, body := range []string{`{"user":"ann","serial":"PF\u0033"}`, `{"a":"1","a":"2"}`, `{"a":{}}`, `{}{}`, `null`, ` `} {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		got, err := fieldsOf(body)
		if err != nil || len(body) == 0 {
			return
		}
		var want map[string]string
		if err := json.Unmarshal(body, &want); err != nil || len(want) != len(got) {
			t.Fatalf("got %q, want %q: %v", got, want, err)
		}
		for name, values := range got {
			if values[len(values)-1] != want[name] {
				t.Errorf("got %q, want %q", got, want)
			}
		}
	})
}
