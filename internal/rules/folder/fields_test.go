package folder

import (
	"bytes"
	"strings"
	"testing"
)

func TestUnknownFieldsSurviveAReading(t *testing.T) {
	plain := Meta{Kind: Dir, Dir: DirID{1}, Name: "d"}
	m := plain
	m.SetField(60000, "later")
	m.SetField(59999, "still")
	encoded := AppendMeta(nil, &m)
	var got Meta
	if err := ParseMeta(encoded, &got); err != nil {
		t.Fatal(err)
	}
	if got.Field(60000) != "later" || !bytes.Equal(AppendMeta(nil, &got), encoded) {
		t.Errorf("got %+v", got.Extra)
	}
	got.SetField(60000, "")
	got.SetField(59999, "")
	if got != plain || m.Field(59999) != "still" {
		t.Errorf("removing the fields left %+v, and the original has %+v", got.Extra, m.Extra)
	}
	if m.SetField(1, strings.Repeat("x", maxFields)); m.Validate() == nil {
		t.Error("fields over the limit are valid")
	}
}
