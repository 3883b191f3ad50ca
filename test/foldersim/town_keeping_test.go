package foldersim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// One device keeps the conflict copy of a repository, while another deletes the project.
// A third has slept since the middle of the commit that both delete.
func TestKeepingACopyAgainstADeletionLeavesOnlyThat(t *testing.T) {
	for name, remove := range map[string]func(*user, string){"at once": (*user).remove, "file by file": (*user).removeEach} {
		t.Run(name, func(t *testing.T) {
			townScene(t, climate{size: 3, history: "full"}, func(s *townSchedule, a, b *device) {
				all := s.devices
				s.use(a, true, func(u *user) { u.remove("one.app") })
				s.use(a, true, func(u *user) { u.commit("p/.git") })
				time.Sleep(time.Second)
				s.use(b, true, func(u *user) { u.save("p/.git/objects/half") })
				s.connect(b, all[2])
				s.run(5 * time.Second)
				s.part(all...)
				s.use(b, true, func(u *user) { u.commit("p/.git") })
				s.devices = all[:2]
				s.level()
				before := s.list(a).sides()
				spare, keeper := before.paths()[1], s.IntN(2)
				if s.IntN(2) == 0 {
					s.use(all[s.IntN(2)], true, func(u *user) { u.look("p/.git") })
				}
				s.use(all[keeper], true, func(u *user) {
					remove(u, "p/.git")
					u.move(spare, "p/.git")
				})
				s.use(all[1-keeper], true, func(u *user) { remove(u, "p") })
				s.level()
				s.devices = all
				s.level()
				if got := s.list(a).sides(); !slices.Equal(got.states(), []string{before[spare]}) {
					s.fail("there is %q, and not only%s", got, before[spare])
				}
			}, 24, 29, 33, 40)
		})
	}
}

// Both sides are copied twice. One device drops a twin and deletes the unit, before it hears of the others' copies.
func TestADeletedUnitDoesNotComeBackByACopyOfItsEqualSide(t *testing.T) {
	townScene(t, climate{size: 3, history: "full"}, func(s *townSchedule, a, b *device) {
		each := func(d *device, do func(u *user, top string)) {
			s.use(d, true, func(u *user) {
				for i := range 6 {
					do(u, fmt.Sprint("equal/", i, ".app"))
				}
			})
		}
		each(a, func(u *user, top string) {
			u.save(top + "/f")
			u.save(top + "/g")
		})
		s.level()
		for _, d := range []*device{a, b} {
			each(d, func(u *user, top string) { u.remove(top + "/g") })
		}
		s.turn(a)
		for _, d := range []*device{b, a} {
			s.connect(d, s.devices[2])
			s.run(5 * time.Second)
			s.part(d)
		}
		s.turn(b)
		each(b, (*user).remove)
		s.turn(b)
		if s.level(); len(s.list(a).sides()) != 2 {
			s.fail("some have come back: %q", s.list(a).sides())
		}
	})
}
