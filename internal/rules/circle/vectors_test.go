package circle

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/base/must"
)

var update = flag.Bool("update", false, "rewrite testdata/vectors.json")

// vectors is the published file. Records are offered in order to one log.
type vectors struct {
	PhraseSecret string         `json:"phrase_secret"`
	Phrase       string         `json:"phrase"`
	OwnerKey     string         `json:"owner_key"`
	Circle       string         `json:"circle"`
	Records      []recordVector `json:"records"`
	// RivalRecords are offered to another log, of a circle that is not enrolled.
	RivalRecords []recordVector `json:"rival_records"`
}

type recordVector struct {
	About      string            `json:"about"`
	Valid      bool              `json:"valid"`
	Record     string            `json:"record"`
	Epoch      string            `json:"epoch"`
	Recipients string            `json:"recipient_digest"`
	States     map[string]string `json:"states"`
}

func offer(l *Log, about string, raw []byte) (*Log, recordVector) {
	l, err := l.Merge([][]byte{raw})
	digest := l.RecipientDigest()
	v := recordVector{about, err == nil, hex.EncodeToString(raw), l.Epoch().String(), hex.EncodeToString(digest[:]), map[string]string{}}
	for _, d := range l.Devices() {
		v.States[d.Name] = d.State.String()
	}
	return l, v
}

func makeRivalVectors(t *testing.T) (all []recordVector) {
	h := unenrolledHistory()
	lines := []string{
		"p phrase phrase2 after r4 by A,phrase1", "q phrase phrase3 after r4 by B,phrase1",
		"!1 phrase phrase4 after p by A,phrase1,phrase2", "!2 phrase phrase4 after p,q by A,phrase1,phrase2",
		"r phrase phrase4 after p,q by A,phrase1,phrase2,phrase3", "t join T after r by A,phrase4",
		"s phrase phrase5 after r4 by C,phrase1",
	}
	h.write(lines...)
	l := Empty(h.circle)
	for _, line := range append(strings.Split(base, "\n"), lines...) {
		var r recordVector
		if l, r = offer(l, line, h.raw[parseStep(line).id]); r.Valid != (line[0] != '!') {
			t.Errorf("%s: valid = %v", line, r.Valid)
		}
		all = append(all, r)
	}
	return all
}

func makeVectors(t *testing.T) vectors {
	const secret = "0123456789abcdef"
	phrase := must.Get(NewPhrase(strings.NewReader(secret)))
	h := baseHistory()
	v := vectors{hex.EncodeToString([]byte(secret)), phrase, IDOf(must.Get(OwnerKey(phrase))).String(), h.circle.String(), nil, makeRivalVectors(t)}
	l := Empty(h.circle)
	add := func(about string, valid bool, raw []byte) {
		var r recordVector
		if l, r = offer(l, about, raw); r.Valid != valid {
			t.Errorf("%s: valid = %v", about, r.Valid)
		}
		v.Records = append(v.Records, r)
	}
	for line := range strings.Lines(base) {
		add(strings.TrimSpace(line), true, h.raw[parseStep(line).id])
	}
	for _, line := range []string{
		"t join T after r4 by L,phrase1", "x evict L after r4 by admin", "y leave C after t,x by C",
		"p phrase phrase2 after y by A,phrase1", "q phrase phrase3 after p by B,admin", "z evict T after q by A,phrase3",
		"!1 evict A after r4 by L", "!2 evict A after x by L,phrase1", "!3 evict B after p by A,phrase1",
		"!4 evict A after z by outsider", "!5 leave C after z by C", "!6 evict A after !1 by admin",
	} {
		h.write(line)
		add(line, line[0] != '!', h.raw[parseStep(line).id])
	}
	h.write("ok leave B after z by B")
	good := h.raw["ok"]
	resign := func(from string, change func(*Body), signers ...string) []byte {
		d := must.Get(ParseDraft(h.raw[from]))
		change(&d.Body)
		for _, name := range signers {
			must.Get(0, d.Sign(key(name)))
		}
		return d.Marshal()
	}
	invalid := map[string][]byte{
		"a newer version":      append([]byte{2}, good[1:]...),
		"a trailing byte":      append(bytes.Clone(good), 0),
		"cut short":            good[:len(good)-1],
		"a wrong signature":    resign("ok", func(b *Body) { b.Time++ }),
		"another circle":       resign("ok", func(b *Body) { b.Circle[0]++ }, "B"),
		"parents out of order": resign("y", func(b *Body) { slices.Reverse(b.Parents) }, "C"),
		"a control character":  resign("t", func(b *Body) { b.Name = "T\x1b" }, "T", "L", "phrase1"),
		"a small-order point":  resign("t", func(b *Body) { clear(b.KEM[KEMSize-32:]) }, "T", "L", "phrase1"),
	}
	for _, about := range slices.Sorted(maps.Keys(invalid)) {
		add(about, false, invalid[about])
	}
	return v
}

func TestVectors(t *testing.T) {
	const file = "testdata/vectors.json"
	made := makeVectors(t)
	if *update {
		must.Get(0, os.WriteFile(file, append(must.Get(json.MarshalIndent(made, "", " ")), '\n'), 0o644))
	}
	var published vectors
	must.Get(0, json.Unmarshal(must.Get(os.ReadFile(file)), &published))
	if !reflect.DeepEqual(made, published) {
		t.Fatal("the format has changed: the published vectors are not what this code writes and concludes")
	}
}
