package text

import (
	"slices"
	"testing"
)

func TestQueryIgnoresAccentsQuotesAndOrder(t *testing.T) {
	for typed, names := range map[string][]string{ // best first
		"jose garcia": {"José García", "García, Jose\u0301", "Jose Garciaparra", "Josefa Garcia"},
		"muller":      {"MÜLLER", "Jan Müller", "Mullerova", "Ann Mullerova", "Schmuller"},
		"o'brien":     {"O’Brien", "Pat O´Brien"},
		"Søren weiss": {"Soren Weiß"},
		"lukasz":      {"Łukasz"},
		"anne-marie":  {"Anne Marie", "marie.anne@example.com"},
		"ismail":      {"İsmail"},
		"علي رضا":     {"علی\u200cرضا"},
		"ｔａｘ ２０２４":    {"tax/2024.pdf"},
	} {
		q, last := NewQuery(typed), -1
		for _, name := range names {
			rank := q.Rank(Key(name))
			if rank <= last || rank == NoMatch {
				t.Errorf("%q gives %q the rank %d, after %d", typed, name, rank, last)
			}
			last = rank
		}
		if q.Rank(Key("Jose Miller")) != NoMatch {
			t.Errorf("%q finds someone else", typed)
		}
	}
}

func TestNaturalOrder(t *testing.T) {
	want := []string{"apple", "Banana", "éclair", "page 0", "page 2", "Page 10", "page 10b", "page 100", "zebra"}
	got := slices.Sorted(slices.Values(want))
	if SortNaturally(got, func(s *string) string { return *s }); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestSafeKeepsWhatSpellsAName(t *testing.T) {
	for _, name := range []string{
		"👩\u200d👩\u200d👧.jpg", "🏳\ufe0f\u200d🌈", "👩🏽\u200d💻", "❤\ufe0f\u200d🔥", "\U0001FAE9", "نامه\u200cها.txt", "क्\u200dष", "\u200fדוח (1)",
		"🏴\U000E0067\U000E0062\U000E0073\U000E0063\U000E0074\U000E007F",
	} {
		if got := Safe(name); got != name {
			t.Errorf("%q became %q", name, got)
		}
	}
	for _, name := range []string{"lap\u200dtop", "é\u200c", "\u200dx", "a\u200fb", "ن\u202eب", "ن\u200c\u200c", "a\U000E0067", "🏴\U000E0067"} {
		if Safe(name) == name {
			t.Errorf("%q hides a character", name)
		}
	}
}
