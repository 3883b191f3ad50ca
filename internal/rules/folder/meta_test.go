package folder

import (
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"strings"
	"testing"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
)

var sampleMetas = []Meta{
	{Kind: File, Mode: 0o644, MTime: 1_800_000_000e9, Name: "f", Content: ref("some text")},
	{Kind: File, Rank: -3, MTime: -1, Name: "\xff", Extra: &Extra{Xattrs: map[string][]byte{"user.a": {}, "user.b": {1}}}},
	{Kind: Symlink, Mode: 0o777, Parent: DirID{1}, Name: "l", Extra: &Extra{Target: "../x"}},
	{Kind: Dir, Mode: 0o7755, Name: "d", Dir: DirID{2}},
	{Kind: Deleted, Rank: 1, Name: strings.Repeat("n", MaxName)},
	{Kind: Cuts, Extra: &Extra{Cuts: []Cut{{[16]byte{1}, 2}}}},
	{Kind: File, Role: Move, Moves: 300, Touches: 1, Name: "f", File: FileID{3}, Extra: &Extra{Old: OldNames{Further: []Link{{DirID{4}, "g"}}}}},
	{Kind: File, Name: "f", Extra: &Extra{Origin: &Origin{Echoes: causal.Ref{Dot: causal.Dot{Seq: 1}, Check: [8]byte{2}}}}},
	{Kind: File, Name: "f", Extra: &Extra{Origin: &Origin{
		ID: VersionID{5}, Author: newID("A"), Time: 1, Place: Cut{[16]byte{6}, 7}, Went: 2,
		By: Removal{Authors: []circle.DeviceID{newID("B")}, Time: 3, Deleted: true},
	}}},
	{Kind: File, Name: "f", Extra: &Extra{Old: OldNames{Further: []Link{{Name: "g"}}, Ranks: []NameValue[int16]{{[8]byte{1}, -2}}}}},
	{Kind: File, Name: "f", Extra: &Extra{Origin: &Origin{Stand: &Stand{"tag", newID("A"), 4}}}},
}

func TestMetaRoundTrip(t *testing.T) {
	for _, m := range sampleMetas {
		var got Meta
		if err := ParseMeta(AppendMeta(nil, &m), &got); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("%+v came back as %+v, %v", m, got, err)
		}
	}
}

func TestMetaBytes(t *testing.T) {
	id := func(first string) string { return first + strings.Repeat("00", 15) }
	// Format, kind, role, rank, mode, time, moves and touches; then the id and the name.
	for i, want := range map[int]string{
		2: "0202" + "00" + "00" + "ff03" + "00" + "00" + "00" + id("00") + id("01") + "016c" + "042e2e2f78" + "00",
		3: "0203" + "00" + "00" + "ed1f" + "00" + "00" + "00" + id("02") + id("00") + "0164" + "00",
		5: "0205" + "01" + id("01") + "02",
		6: "0201" + "01" + "00" + "00" + "00" + "ac02" + "01" + id("03") + id("00") + "0166" + hex.EncodeToString(content.AppendRef(nil, content.Ref{})) +
			"01" + "01" + id("04") + "0167",
	} {
		if got := hex.EncodeToString(AppendMeta(nil, &sampleMetas[i])); got != want {
			t.Errorf("sample %d: got %s, want %s", i, got, want)
		}
	}
}

func TestBadMetaIsRefused(t *testing.T) {
	bad := []Meta{
		{Kind: Stub, Name: "a"},
		{Kind: Cuts + 1, Name: "a"},
		{Kind: File, Name: "a", Role: Touch + 1},
		{Kind: Dir, Name: "a", Dir: DirID{1}, Extra: &Extra{Old: OldNames{Further: []Link{{Name: "b"}}}}},
		{Kind: File, Name: "a", Extra: &Extra{Old: OldNames{Further: []Link{{Name: ".."}}}}},
		{Kind: File, Name: "a", Extra: &Extra{Old: OldNames{Further: []Link{{Name: "a"}}}}},
		{Kind: File, Name: "a", Extra: &Extra{Old: OldNames{Further: []Link{{Name: "b"}, {Name: "b"}}}}},
		{Kind: Dir, Name: "root"},
		{Kind: Symlink, Name: "a"},
		{Kind: Symlink, Name: "a", Extra: &Extra{Target: "a\x00"}},
		{Kind: File, Name: "a", Mode: 1 << 12},
		{Kind: File, Name: "a", Extra: &Extra{Xattrs: map[string][]byte{"": nil}}},
	}
	for _, name := range []string{"", ".", "..", "a/b", "../a", "a\x00", strings.Repeat("n", MaxName+1)} {
		bad = append(bad, Meta{Kind: File, Name: name})
	}
	for _, m := range bad {
		if m.Validate() == nil || ParseMeta(AppendMeta(nil, &m), new(Meta)) == nil {
			t.Errorf("accepted %+v", m)
		}
	}
	if err := ParseMeta([]byte{taggedFormat + 1, 1}, new(Meta)); !errors.Is(err, ErrNewerMeta) {
		t.Errorf("a newer format gives %v", err)
	}
}

func FuzzParseMeta(f *testing.F) {
	for _, m := range sampleMetas {
		f.Add(AppendMeta(nil, &m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var m Meta
		if ParseMeta(data, &m) == nil && !bytes.Equal(AppendMeta(nil, &m), data) {
			t.Errorf("%x re-encodes as %x", data, AppendMeta(nil, &m))
		}
	})
}
