package foldersim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"lockbox/test/bubble"
)

// Markers come and go, and directories move and are deleted, on devices that meet now and then. All must end up
// alike, with nothing parked. A file that no device deleted or replaced must be somewhere.
func TestMarkersAndMovesAmongPartitions(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				s := &schedule{world: newWorldOf(t, seed, 2+int(seed%2), withHistory), ctx: t.Context()}
				defer s.end()
				s.settle()
				s.script(s.devices[0], "put p/f; put p/d/f; put p/.git/HEAD; put q/f; put q/e/f; put q/.lockboxunit")
				owed := map[string]bool{}
				for round := range 2 {
					s.agree()
					for _, d := range s.devices {
						s.isolate(d)
					}
					for i := range 6 {
						s.meddle(pick(s, s.devices...), fmt.Sprintf("n%d%d", round, i), owed)
					}
				}
				left := slices.Collect(maps.Values(s.agree()))
				for text := range owed {
					if !slices.Contains(left, text) {
						s.fail("%q is lost", text)
					}
				}
			})
		})
	}
}

// meddle makes one such change, which may fail. fresh is a name and a text that have not been used.
func (s *schedule) meddle(d *device, fresh string, owed map[string]bool) {
	before := s.texts(d)
	dirs := slices.DeleteFunc(slices.Sorted(maps.Keys(before)), func(name string) bool { return before[name] != "/" })
	dirs = append(dirs, "p")
	dir := pick(s, dirs...)
	words := pick(s, [][]string{
		{"put", dir + "/f", fresh},
		{"put", dir + "/" + fresh, fresh},
		{"put", dir + "/.lockboxunit"},
		{"rm", pick(s, dir+"/.lockboxunit", dir)},
		{"mv", dir, pick(s, fresh, pick(s, dirs...)+"/"+fresh)},
	}...)
	if s.command(d, words...) == nil && len(words) == 3 && words[0] == "put" {
		owed[fresh] = true
	}
	after := slices.Collect(maps.Values(s.texts(d)))
	for name, text := range before {
		if !slices.Contains(after, text) || words[0] != "mv" && strings.HasPrefix(name, words[1]) {
			delete(owed, text)
		}
	}
}
