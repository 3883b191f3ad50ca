package folder

import (
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"strings"
	"testing"
)

var sampleMetas = []Meta{
	{Kind: File, Mode: 0o644, MTime: 1_800_000_000e9, Name: "f", Content: ref("some text")},
	{Kind: File, Rank: -3, MTime: -1, Name: "\xff", Extra: &Extra{Xattrs: map[string][]byte{"user.a": {}, "user.b": {1}}}},
	{Kind: Symlink, Mode: 0o777, Parent: DirID{1}, Name: "l", Extra: &Extra{Target: "../x"}},
	{Kind: Dir, Mode: 0o7755, Name: "d", Dir: DirID{2}},
	{Kind: Deleted, Rank: 1, Name: strings.Repeat("n", MaxName)},
	{Kind: DeletedDir, Name: "d", Dir: DirID{2}},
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
	const want = "0102" + "00" + "ff03" + "00" + "01000000000000000000000000000000" + "016c" + "042e2e2f78"
	if got := hex.EncodeToString(AppendMeta(nil, &sampleMetas[2])); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestBadMetaIsRefused(t *testing.T) {
	bad := []Meta{
		{Kind: Stub, Name: "a"},
		{Kind: DeletedDir + 1, Name: "a"},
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
	if err := ParseMeta([]byte{metaFormat + 1, 1}, new(Meta)); !errors.Is(err, ErrNewerMeta) {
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
