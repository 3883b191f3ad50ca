package circle

import (
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/base/must"
)

type workedCase struct {
	name, members string
	steps         []step
	rejected      []string
}

func readCases() (cases []*workedCase) {
	c := &workedCase{}
	shared := c
	for line := range strings.Lines(string(must.Get(os.ReadFile("testdata/cases.txt")))) {
		switch word, rest, _ := strings.Cut(strings.TrimSpace(line), " "); word {
		case "", "#":
		case "case":
			c = &workedCase{name: rest, steps: slices.Clone(shared.steps)}
			cases = append(cases, c)
		case "members":
			c.members = rest
		case "rejected":
			c.rejected = strings.Fields(rest)
		default:
			c.steps = append(c.steps, parseStep(line))
		}
	}
	return cases
}

func (c *workedCase) history() *history {
	h := newHistory()
	for _, s := range c.steps {
		h.add(s)
	}
	return h
}

func TestCasesInEveryCausalOrder(t *testing.T) {
	for _, c := range readCases() {
		t.Run(c.name, func(t *testing.T) {
			h := c.history()
			var first *Log
			var deliver func(l *Log, done []string)
			deliver = func(l *Log, done []string) {
				for _, s := range c.steps {
					if slices.Contains(done, s.id) || slices.ContainsFunc(s.parents, func(p string) bool { return !slices.Contains(done, p) }) {
						continue
					}
					next, err := l.Merge(h.records(s.id))
					if reject := slices.Contains(c.rejected, s.id); (err != nil) != reject || (next == l) != reject {
						t.Fatalf("%s after %v: error %v, but rejected should be %v", s.id, done, err, reject)
					}
					deliver(next, append(slices.Clone(done), s.id))
				}
				if len(done) < len(c.steps) {
					return
				}
				if got := memberNames(l); got != c.members {
					t.Errorf("order %v: members %s, want %s", done, got, c.members)
				}
				if first == nil {
					first = l
				}
				sameLog(t, l, first)
				if again, _ := l.Merge(h.records(done...)); again != l {
					t.Errorf("order %v: a replay changed the log", done)
				}
			}
			deliver(Empty(h.circle), nil)
			if first == nil {
				t.Fatal("the case has no causal order")
			}
		})
	}
}

func sameLog(t *testing.T, a, b *Log) {
	t.Helper()
	if a.EpochString() != b.EpochString() || a.RecipientDigest() != b.RecipientDigest() || !reflect.DeepEqual(a.Devices(), b.Devices()) {
		t.Fatalf("logs differ: %s with %s, and %s with %s", a.EpochString(), memberNames(a), b.EpochString(), memberNames(b))
	}
}

func TestStatesAndReasons(t *testing.T) {
	h := baseHistory(
		"t join T after r4 by L,phrase1",
		"x evict L after r4 by admin",
		"y leave C after r4 by C",
		"z evict B after x by A,phrase1")
	l := h.log("t", "x", "y", "z")
	for name, want := range map[string]string{
		"A": "member: ",
		"B": "evicted: evicted by A",
		"C": "left: it left",
		"L": "evicted: evicted by admin admin",
		"T": "held: its sponsor L was being evicted",
	} {
		if d, _ := l.Device(id(name)); !strings.HasPrefix(d.State.String()+": "+d.Reason, want) {
			t.Errorf("%s is %v: %s; want %s", name, d.State, d.Reason, want)
		}
	}
}
