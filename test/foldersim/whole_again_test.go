package foldersim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

const (
	gitProject = "put p/f 0; put p/.git/HEAD 0; put p/.git/refs/main 0; stage p/.git 1"
	// gitRemoval deletes that as rm does, a file at a time.
	gitRemoval = "rm p/.git/HEAD; rm p/.git/index; rm p/.git/refs/main; rm p/.git/refs; rm p/.git; rm p/f; rm p"
)

// asOneProgram runs a script whose changes are all one operation.
func (s *schedule) asOneProgram(d *device, text string) {
	plain := d.files
	d.files = plain.By(77)
	s.script(d, text)
	d.files = plain
}

func (s *schedule) wantNames(all map[string]string, under string, want ...string) {
	var got []string
	for name, text := range all {
		if inside, ok := strings.CutPrefix(name, under+"/"); ok && text != "/" {
			got = append(got, inside)
		}
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		s.fail("%s has %q, and not %q", under, got, want)
	}
}

// undelete restores what was deleted last at a path, and returns what it says is beyond history.
func (s *schedule) undelete(d *device, path string) (beyond []string) {
	var res files.Result
	s.check(s.call(func() (err error) {
		res, err = d.files.History().Restore(s.ctx, path, "")
		return err
	}, s.step))
	return beyondHistory(res)
}

func beyondHistory(res files.Result) (paths []string) {
	for _, step := range res.Undone {
		if step.Action == folder.Beyond {
			paths = append(paths, step.Path)
		}
	}
	return paths
}

func (s *schedule) purge(d *device, path string) {
	s.check(s.call(func() error {
		_, err := d.files.History().ForcePurge(s.ctx, path)
		return err
	}, s.step))
}

func TestALookBeforeADeletionCostsARepositoryNoFile(t *testing.T) {
	for name, onA := range map[string]string{"restored": "put other", "moved meanwhile": "mv p q"} {
		t.Run(name, func(t *testing.T) {
			apartScene(t, gitProject, onA, "look p/.git 1", func(s *schedule, a, b, c *device) {
				s.idle(time.Second)
				s.asOneProgram(b, gitRemoval)
				at := "p"
				if name != "restored" {
					at = "q"
					s.settleOnly(a, c)
					s.isolate(a)
					s.settleOnly(b, c)
				} else if beyond := s.undelete(b, "p"); beyond != nil {
					s.fail("the restore misses %q", beyond)
				}
				s.wantNames(s.texts(b), at, ".git/HEAD", ".git/index", ".git/refs/main", "f")
				s.wantNames(s.agree(), at, ".git/HEAD", ".git/index", ".git/refs/main", "f")
			})
		})
	}
}

func TestAThirdDeviceRefillsNothingThatItCannotRead(t *testing.T) {
	large := strings.Repeat("x", 100_000)
	for name, work := range map[string]string{"in a unit": "put o/.git/objects/new ", "in a plain directory": "put o/new "} {
		t.Run(name, func(t *testing.T) {
			apartScene(t, strings.ReplaceAll(gitProject, " p/", " o/"), "mv o p", work+large, func(s *schedule, a, b, c *device) {
				s.idle(15 * time.Second)
				s.script(b, "rm o")
				s.settleOnly(b, c)
				s.isolate(b)
				s.carryOnly(a, c)
				s.idle(15 * time.Second)
				if got := s.texts(c); got["p/f"] != "0" {
					s.fail("the third device has %q", got)
				}
				if got := s.agree(); got["p/.git/HEAD"] != "0" {
					s.fail("in the end all have %q", got)
				}
			})
		})
	}
}

func TestRestoringARenamedDirectoryTwiceRevivesNothingElse(t *testing.T) {
	apartScene(t, "put o/plan 1; put o/secret 2", "mv o p", "put other", func(s *schedule, _, b, _ *device) {
		s.agree()
		s.script(b, "rm p/secret")
		for range 2 {
			s.agree()
			s.script(b, "rm p")
			s.agree()
			s.undelete(b, "p")
		}
		s.wantSides(s.agree(), "p", "plan=1")
	})
}

func TestARestoreNamesADirectoryOfWhichHistoryHasDroppedAFile(t *testing.T) {
	for file, want := range map[string]string{"p/f": "p", "p/.git/refs/main": "p/.git"} {
		t.Run(file, func(t *testing.T) {
			apartScene(t, gitProject, "put other", "rm p", func(s *schedule, _, b, _ *device) {
				s.agree()
				s.purge(b, file)
				if beyond := s.undelete(b, "p"); len(beyond) != 1 || !strings.HasPrefix(beyond[0]+"/", want+"/") {
					s.fail("the restore misses %q", beyond)
				}
			})
		})
	}
}

func TestARestoreToATimeNamesADirectoryOfWhichHistoryHasDroppedAFile(t *testing.T) {
	pastScene(t, 1, func(_ int, cfg *replica.Config) { cfg.Retention.Bytes = 20 << 10 }, func(s past, a, _, _ *device) {
		moment := func(script string) time.Time {
			s.script(a, script)
			s.agree()
			defer s.idle(time.Second)
			return time.Now()
		}
		before, during := moment("put d/small 1"), moment("put d/large "+strings.Repeat("x", 100_000))
		after := moment("rm d/large")
		time.Sleep(2 * folder.LeastAge) // of the bubble's clock
		s.agree()
		for at, want := range map[time.Time][]string{before: nil, during: {"d"}, after: nil} {
			var res files.Result
			s.check(s.call(func() (err error) {
				res, err = a.files.History().RestoreAt(s.ctx, "d", at)
				return err
			}, s.step))
			if got := beyondHistory(res); !slices.Equal(got, want) {
				s.fail("the restore to %v misses %q, and not %q", at, got, want)
			}
		}
	})
}
