package stale

import (
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// shelf has the bytes that are at hand.
type shelf map[Content][]byte

func (s shelf) add(lines ...string) Content {
	data := []byte(strings.Join(lines, "\n"))
	c := Content{md5.Sum(data), int64(len(data))}
	s[c] = data
	return c
}

func (s shelf) read(c Content) ([]byte, bool) {
	data, ok := s[c]
	return data, ok
}

// edit adds, removes or rewrites a line. No two lines are ever alike.
func edit(r *rand.Rand, text []string) (next []string, added, removed string) {
	next = slices.Clone(text)
	at, kind := r.IntN(len(text)+1), r.IntN(3)
	if kind > 0 && at < len(text) {
		removed = text[at]
		next = slices.Delete(next, at, at+1)
	}
	if kind < 2 || removed == "" {
		added = fmt.Sprint(r.Uint64())
		next = slices.Insert(next, at, added)
	}
	return next, added, removed
}

// Another device edits a file a few times. Some versions are read here, and a save is made from one of those.
func TestASaveThatReplacesUndoesNoEdit(t *testing.T) {
	replaced, kept := 0, 0
	for seed := range uint64(20_000) {
		r, s := rand.New(rand.NewPCG(seed, 0)), shelf{}
		text := []string{"a", "b", "c", "d", "e", "f"}
		var sightings []Sighting
		var known [][]string
		for i := range 2 + r.IntN(4) {
			if i > 0 {
				text, _, _ = edit(r, text)
			}
			if i == 0 || r.IntN(2) == 0 {
				sightings, known = append(sightings, Sighting{Content: s.add(text...), Behind: true}), append(known, text)
			}
		}
		from := r.IntN(len(known))
		sightings[from].Own = r.IntN(2) == 0
		save, added, removed := edit(r, known[from])
		if !Replaces(sightings, s.add(text...), s.add(save...), s.read) {
			if kept++; sightings[from].Own && slices.Equal(known[from], text) {
				t.Fatalf("seed %d: a process that had read the version made a copy", seed)
			}
			continue
		}
		replaced++
		for _, line := range slices.Concat(text, save) {
			if line != added && line != removed && slices.Contains(text, line) != slices.Contains(save, line) {
				t.Fatalf("seed %d: %q, made from %q, replaced %q", seed, save, known[from], text)
			}
		}
	}
	if replaced < 2000 || kept < 2000 {
		t.Errorf("%d saves replaced, and %d did not", replaced, kept)
	}
}

func TestReplaces(t *testing.T) {
	s := shelf{}
	base, theirs := s.add("a", "b"), s.add("a", "b", "theirs")
	behind := []Sighting{{Content: base, Behind: true}}
	for name, c := range map[string]struct {
		sightings     []Sighting
		current, save Content
		want          bool
	}{
		"nothing earlier was known": {nil, theirs, s.add("x"), true},
		"only this device changed":  {[]Sighting{{Content: base}}, theirs, s.add("x"), true},
		"it has the change":         {behind, theirs, s.add("mine", "b", "theirs"), true},
		"it lacks the change":       {behind, theirs, s.add("a", "b", "mine"), false},
		"another process has read":  {append(behind, Sighting{Content: theirs}), theirs, s.add("x"), false},
		"the change is of order":    {behind, s.add("b", "a"), s.add("a", "b", "mine"), false},
		"the base is gone":          {[]Sighting{{Content: Content{Size: 1}, Behind: true}}, theirs, s.add("theirs"), false},
	} {
		if got := Replaces(c.sightings, c.current, c.save, s.read); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestReading(t *testing.T) {
	for name, c := range map[string]struct {
		size  int64
		again bool
		reads [][2]int64
		want  bool
	}{
		"its start":          {9000, false, [][2]int64{{0, 4096}}, false},
		"both ends":          {9000, false, [][2]int64{{0, 4096}, {8192, 4096}}, false},
		"in any order":       {9000, true, [][2]int64{{8192, 4096}, {0, 4096}, {4096, 4096}}, true},
		"one block":          {10, false, [][2]int64{{0, 4096}}, true},
		"one block again":    {10, true, [][2]int64{{0, 4096}}, false},
		"to the end again":   {10, true, [][2]int64{{0, 4096}, {10, 4096}}, true},
		"by its size, again": {10, true, [][2]int64{{0, 10}}, true},
	} {
		r, got := NewReading(c.size, c.again), false
		for _, read := range c.reads {
			got = r.Add(read[0], read[1])
		}
		if got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

// letters makes a line of each.
func letters(text string) lines { return linesOf([]byte(strings.Join(strings.Split(text, ""), "\n"))) }

func TestAChangeCountsOnlyInItsPlace(t *testing.T) {
	for name, c := range map[string]struct {
		base, theirs, save string
		want               bool
	}{
		"each ticks another item":         {"aObO", "aXbO", "aObX", false},
		"each adds a like line elsewhere": {"abc", "aXbc", "abXc", false},
		"each removes another like line":  {"aXbX", "abX", "aXb", false},
		"a move, and a blank line each":   {"abc", "c_ab", "abc_d", false},
		"one item after the other":        {"aObO", "aXbO", "aXbX", true},
		"a move that is kept":             {"abc", "cab", "cabd", true},
	} {
		if got := letters(c.save).contains(letters(c.base), letters(c.theirs)); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestDistanceAgreesWithATable(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	text := func() (s string) {
		for range r.IntN(12) {
			s += fmt.Sprint(r.IntN(5))
		}
		return s
	}
	for range 20_000 {
		a, b := text(), text()
		var common [13][13]int
		for i := range a {
			for j := range b {
				common[i+1][j+1] = max(common[i][j+1], common[i+1][j])
				if a[i] == b[j] {
					common[i+1][j+1] = common[i][j] + 1
				}
			}
		}
		want := len(a) + len(b) - 2*common[len(a)][len(b)]
		if got, ok := distance(letters(a), letters(b)); !ok || got != want {
			t.Fatalf("from %q to %q: %d, %v; want %d", a, b, got, ok, want)
		}
	}
}

// The process has read both versions, and may have saved from either.
func TestASecondReading(t *testing.T) {
	s := shelf{}
	base := s.add("title", "one")
	for name, c := range map[string]struct {
		theirs, save   Content
		silent, loudly bool
	}{
		"it has the change":            {s.add("title", "B"), s.add("A", "B"), true, true},
		"it goes on with their line":   {s.add("title", "one two three"), s.add("title", "one two three four"), true, true},
		"it changes the same line":     {s.add("title", "B"), s.add("title", "A"), true, false},
		"it keeps no line":             {s.add("title", "one", "B"), s.add("A"), true, false},
		"it is an edit of the earlier": {s.add("title", "one", "B"), s.add("title", "A"), false, false},
		"it undoes a deletion":         {s.add("title"), s.add("title", "one", "A"), false, false},
		"it is too large to compare":   {Content{Size: MaxCompared + 1}, s.add("A"), true, false},
	} {
		for silent, want := range map[bool]bool{true: c.silent, false: c.loudly} {
			sightings := []Sighting{{Content: base, Behind: true}, {Content: c.theirs, Own: true, Again: true, Foreign: true, Silent: silent}}
			if got := Replaces(sightings, c.theirs, c.save, s.read); got != want {
				t.Errorf("%s, silent %v: %v", name, silent, got)
			}
		}
	}
}

// The process has read both versions of a file of one line, and has written nothing else.
func TestASilentComparisonExcusesNoStaleSave(t *testing.T) {
	s := shelf{}
	base := s.add(`{"a":1,"b":1,"c":1,"d":1,"e":1}`)
	for name, c := range map[string]struct {
		theirs, save string
		replaces     bool
	}{
		"it lacks their key":     {`{"a":1,"x":1,"b":1,"c":1,"d":1,"e":1}`, `{"a":1,"b":2,"c":1,"d":1,"e":1}`, false},
		"it has their key":       {`{"a":1,"x":1,"b":1,"c":1,"d":1,"e":1}`, `{"a":1,"x":1,"b":2,"c":1,"d":1,"e":1}`, true},
		"it lacks their value":   {`{"a":2,"b":1,"c":1,"d":1,"e":1}`, `{"a":1,"b":2,"c":1,"d":1,"e":1}`, false},
		"it has their value":     {`{"a":2,"b":1,"c":1,"d":1,"e":1}`, `{"a":2,"b":2,"c":1,"d":1,"e":1}`, true},
		"it changes their value": {`{"a":2,"b":1,"c":1,"d":1,"e":1}`, `{"a":3,"b":1,"c":1,"d":1,"e":1}`, true},
		"it is a new text":       {`{"a":1,"x":1,"b":1,"c":1,"d":1,"e":1}`, `{"a":1,"y":1}`, true},
	} {
		theirs := s.add(c.theirs)
		sightings := []Sighting{{Content: base, Behind: true}, {Content: theirs, Own: true, Again: true, Foreign: true, Silent: true}}
		if got := Replaces(sightings, theirs, s.add(c.save), s.read); got != c.replaces {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestWhatIsMadeFromAnEarlierVersion(t *testing.T) {
	for _, c := range []struct {
		earlier, current, save string
		want                   bool
	}{
		{"a\n", "a\nb\n", "a\nc\n", true},
		{"a\n", "a\nb\n", "a\n", true},
		{"a b c d\n", "a B c d\n", "a b c D\n", true},
		{"a\n", "a\nb\n", "a\nb\nc\n", false},
		{"one\n", "two\n", "three\n", false},
		{"count\n1\n", "count\n2\n", "count\n3\n", false},
	} {
		texts := map[Content]string{}
		name := func(text string) Content {
			named := Content{Sum: [16]byte{byte(len(texts))}, Size: int64(len(text))}
			texts[named] = text
			return named
		}
		read := func(named Content) ([]byte, bool) { return []byte(texts[named]), true }
		if got := IsMadeFromEarlier(name(c.current), name(c.save), read, name(c.earlier)); got != c.want {
			t.Errorf("%+v gives %t", c, got)
		}
	}
}
