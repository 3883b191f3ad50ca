package foldersim

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/shell/files"
	"lockbox/internal/storage/store"
	"lockbox/test/bubble"
	"lockbox/test/sim/simdisk"
)

func TestNewFilesAreRefusedUntilTheirRulesArrive(t *testing.T) {
	for _, size := range []int64{1, 1 << 30} {
		refusedUntilTheRulesArrive(t, size)
	}
}

func refusedUntilTheRulesArrive(t *testing.T, cacheSize int64) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorldOf(t, 0, 3, func(i int, cfg *replica.Config) {
			if i == 1 { // A cache asks for headers first.
				cfg.CacheSize = cacheSize
			}
		})
		s := &schedule{world: w, ctx: t.Context()}
		defer s.end()
		a, b := s.devices[0], s.devices[1]
		s.connectAll()
		s.isolate(b)
		s.put(a, "old", "1", true)
		var rules strings.Builder // too large to come with its header
		for rules.WriteString("key\n"); rules.Len() < 900_000; {
			fmt.Fprintf(&rules, "# %x\n", s.Uint64())
		}
		s.put(a, ignore.FileName, rules.String(), true)
		for end := time.Now().Add(time.Minute); time.Now().Before(end); {
			s.step()
		}
		s.connectAll()
		s.isolate(a) // The author would push it whole.
		for listed, end := false, time.Now().Add(time.Minute); !listed; {
			s.step()
			s.check(b.shared.View(func(t *folder.Tree) {
				e, err := t.Lookup(ignore.FileName)
				if listed = err == nil && b.shared.Doubt(nil) == nil; listed && b.shared.Has(e.Version) || time.Now().After(end) {
					s.fail("the header did not come ahead of the content: %v", err)
				}
			}))
		}
		s.isolate(b)

		put := func(name string) (files.Result, error) {
			return b.files.Put(s.ctx, name, strings.NewReader("1"), files.PutOptions{})
		}
		for what, change := range map[string]func() (files.Result, error){
			"put":    func() (files.Result, error) { return put("thesis") },
			"secret": func() (files.Result, error) { return put("key") },
			"mkdir":  func() (files.Result, error) { return b.files.Mkdir(s.ctx, "d", files.Attrs{}, false) },
			"link":   func() (files.Result, error) { return b.files.Link(s.ctx, "old", "new", files.LinkOptions{}) },
			"create": func() (files.Result, error) { return files.Result{}, b.files.ForPrograms().CheckNew("thesis") },
			"import": func() (files.Result, error) {
				return b.files.Import(s.ctx, func(yield func(files.Item, error) bool) {
					yield(files.Item{Path: "thesis", Kind: folder.File, Body: strings.NewReader("1")}, nil)
				})
			},
		} {
			if err := s.call(func() error { _, err := change(); return err }, s.step); !errors.Is(err, replica.ErrCatchingUp) {
				s.fail("%s gave %v", what, err)
			}
		}
		s.put(b, "old", "2", true)

		s.settle()
		s.put(b, "thesis", "1", true)
		s.put(b, "key", "2", true)
		s.wantIgnored(b, "key")
		if _, sent := s.look(a)["thesis"]; !sent {
			s.fail("the thesis was not sent")
		}
	})
}

func TestRulesOfAnEarlierCircleHoldWhenAFullDiskHasKeptThemBack(t *testing.T) {
	for seed := range uint64(8) {
		bubble.Test(t, func(t *testing.T) {
			s := &schedule{world: newWorldOf(t, seed, 1, func(int, *replica.Config) {}), ctx: t.Context()}
			defer s.end()
			a := s.devices[0]
			s.put(a, ignore.FileName, "key", true)
			s.cutPower(a)
			m := a.shared
			m.cfg.Tenure = [8]byte{1}
			m.log = must.Get(circle.NewAt(1, m.cfg.Sign, a.name, m.kem(), a.private.cfg.Sign, nil))
			s.check(replica.Create(a.disk.Mount(), m.cfg.Tenure, m.log))
			s.start(a)
			a.disk.Before = func(op simdisk.Op, _ string) error {
				if op == simdisk.Write {
					return syscall.ENOSPC
				}
				return nil
			}
			for end := time.Now().Add(10 * time.Second); time.Now().Before(end); {
				s.step()
			}
			a.disk.Before = nil
			put := func() error {
				_, err := a.files.Put(s.ctx, "key", strings.NewReader("1"), files.PutOptions{})
				return err
			}
			for end := time.Now().Add(time.Minute); s.call(put, s.step) != nil && time.Now().Before(end); {
				s.step()
			}
			s.wantIgnored(a, "key")
		})
	}
}

// The device has been away, or has just joined, and knows of no rules. They are behind many other headers.
func TestDeviceThatIsFarBehindAsksForTheRules(t *testing.T) {
	for name, save := range map[string]func(s *schedule, f *files.Folder, name string) (files.Result, error){
		"put": func(s *schedule, f *files.Folder, name string) (files.Result, error) {
			return f.Put(s.ctx, name, strings.NewReader("1"), files.PutOptions{})
		},
		"import": func(s *schedule, f *files.Folder, name string) (files.Result, error) {
			return f.Import(s.ctx, func(yield func(files.Item, error) bool) {
				yield(files.Item{Path: name, Kind: folder.File, Body: strings.NewReader("1")}, nil)
			})
		},
	} {
		for _, filled := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", filled), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					s := &schedule{world: newWorld(t, 0), ctx: t.Context()}
					defer s.end()
					a, b := s.devices[0], s.devices[1]
					s.settle()
					s.cutPower(b)
					if !filled {
						s.check(disk.Remove(b.disk.Mount(), store.IndexDir(b.shared.cfg.Tenure)+"/root"))
					}
					for i := range 200 {
						s.check(s.call(func() error { _, err := save(s, a.files, fmt.Sprint("f", i)); return err }, func() { s.doJob(a) }))
					}
					s.put(a, "p/"+ignore.FileName, "key", true)
					time.Sleep(time.Minute) // or it would be sent first
					s.start(b)
					s.connectAll()
					link, slowUntil := s.pipes[len(s.pipes)-1], time.Now().Add(time.Minute)
					slow := func() { // The link stays in use, but carries no backlog.
						if link.urgentOnly = time.Now().Before(slowUntil); time.Since(b.shared.Status().LastHeard) > time.Second {
							a.shared.HeaderBarrier()
						}
						s.step()
					}
					s.check(s.call(func() error { _, err := save(s, b.files, "thesis"); return err }, slow))
					if time.Now().After(slowUntil) {
						s.fail("a file with no rules waited for all the headers")
					}
					s.check(s.call(func() error { _, err := save(s, b.files, "p/key"); return err }, slow))
					s.wantIgnored(b, "p/key")
				})
			})
		}
	}
}
