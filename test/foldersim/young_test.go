package foldersim

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/order"
	"lockbox/internal/rules/young"
	"lockbox/internal/shell/files"
	"lockbox/internal/shell/ignored"
	"lockbox/test/bubble"
	"lockbox/test/sim/simdisk"
)

// A program makes entries as it would through a mount.
type program struct {
	*schedule
	on    *device
	id    order.Program
	ended atomic.Bool
}

// make saves a file, or a directory if its name ends in a slash, and waits for the disk.
func (p *program) make(name, text string) {
	p.t.Helper()
	p.note("%s, program %d: make %s", p.on.name, p.id, name)
	name, isDir := strings.CutSuffix(name, "/")
	f, base := p.inside(p.on.files.ForPrograms().By(p.id), name, true)
	state := func() young.State { return young.State{Ended: p.ended.Load()} }
	p.do(func() (res files.Result, err error) {
		f.Announce(ignored.Making{Name: base, IsDir: isDir, By: p.id, State: state})
		save := func() (files.Result, error) {
			if isDir {
				return f.Mkdir(p.ctx, base, files.Attrs{}, false)
			}
			return f.Put(p.ctx, base, strings.NewReader(text), files.PutOptions{})
		}
		// A mount has this wait in the lookup that comes first. It is left out unless it matters, so that saves race with more.
		if res, err = save(); errors.Is(err, replica.ErrCatchingUp) && p.on.shared.ReadyFor(p.ctx, folder.DirID{}, name) == nil {
			res, err = save()
		}
		if err == nil {
			_, err = f.Wait(p.ctx, res, replica.Saved, 0)
		}
		return res, err
	})
}

func (p *program) makeAll(names ...string) {
	p.t.Helper()
	for _, name := range names {
		p.make(name, name)
	}
}

// idle lets time go by, in which nobody runs sync.
func (s *schedule) idle(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); {
		s.step()
	}
}

// wantListed checks that a device lists just those of some names that are not marked with a "!".
func (s *schedule) wantListed(d *device, names ...string) {
	s.t.Helper()
	for _, name := range names {
		name, lacks := strings.CutPrefix(name, "!")
		if _, has := s.look(d)[name]; has == lacks {
			s.fail("%s has %v, and should lack %s: %t", d.name, s.look(d), name, lacks)
		}
	}
}

func TestCopyWaitsUntilItsProgramEndsOrRestsOrIsSynced(t *testing.T) {
	for name, end := range map[string]func(*program){
		"it ends":  func(p *program) { p.ended.Store(true) },
		"it rests": func(p *program) { p.idle(young.RestTime) },
		"sync":     func(p *program) { p.pass(tick) },
	} {
		t.Run(name, func(t *testing.T) {
			scene(t, func(s *schedule, a, b *device) {
				p := &program{schedule: s, on: a, id: 1}
				p.makeAll("p/", "p/0")
				for i := range 3 {
					p.makeAll(fmt.Sprint("p/", 1+i))
					s.idle(young.RestTime - time.Second)
				}
				s.wantListed(b, "!p")
				end(p)
				s.idle(time.Second)
				s.wantListed(b, "p/0", "p/3")
			})
		})
	}
}

func TestLoneSaveInANewDirectoryWaitsUnderASecond(t *testing.T) {
	scene(t, func(s *schedule, a, b *device) {
		p := &program{schedule: s, on: a, id: 1}
		p.makeAll("p/", "p/1")
		s.idle(time.Second - tick)
		s.wantListed(b, "p/1")
		p.makeAll("p/2", "p/3")
		s.idle(tick)
		s.wantListed(b, "p/2", "p/3")
	})
}

func TestCopyHoldsUpNoOtherProgramsChange(t *testing.T) {
	scene(t, func(s *schedule, a, b *device) {
		for _, name := range []string{"r/.git/HEAD", "r/edited", "r/deleted"} {
			s.write(a, name)
		}
		s.settle()
		(&program{schedule: s, on: a, id: 1}).makeAll("r/p/", "r/p/1", "r/p/2")
		(&program{schedule: s, on: a, id: 2}).makeAll("r/p.txt", "r/edited")
		s.do(func() (files.Result, error) { return a.files.ForPrograms().By(3).Remove(s.ctx, "r/deleted", false) })
		s.idle(tick)
		s.wantListed(b, "r/p.txt", "!r/deleted", "!r/p")
		if got := s.look(b)["r/edited"]; int(got.token) != len("r/edited") {
			s.fail("the edit has not arrived: %v", got)
		}
	})
}

func TestPeerThatSyncsWaitsForACopyThatHasJustEnded(t *testing.T) {
	scene(t, func(s *schedule, a, b *device) {
		p := &program{schedule: s, on: a, id: 1}
		p.makeAll("p/", "p/1", "p/2")
		p.ended.Store(true)
		s.idle(tick)
		s.check(s.call(func() error { return b.files.Sync(s.ctx, replica.Synced, time.Minute) }, s.step))
		s.wantListed(b, "p/1", "p/2")
	})
}

func TestDevicesThatMeetLearnTheRulesFirst(t *testing.T) {
	for name, first := range map[string]string{"new rules": "", "changed rules": "*.old"} {
		t.Run(name, func(t *testing.T) {
			scene(t, func(s *schedule, a, b *device) {
				s.write(a, "p/synced.key")
				if first != "" {
					s.put(a, ignore.FileName, first, true)
				}
				s.settle()
				s.isolate(a)
				s.isolate(b)
				s.write(a, "p/a.pem")
				s.write(a, "p/a.c")
				s.put(a, ignore.FileName, "*.key\n#"+strings.Repeat("long", 1000), true)
				s.write(b, "p/b.key")
				s.write(b, "p/synced.key")
				s.put(b, "p/"+ignore.FileName, "*.pem", true)
				s.cutPower(b)
				s.start(b)
				s.connectAll()
				s.check(s.call(func() error { return b.files.Sync(s.ctx, replica.Synced, time.Minute) }, s.step))
				s.wantListed(b, "p/a.c")
				s.wantSent(a, "!p/a.pem", "p/a.c")
				s.wantSent(b, "!p/b.key", "p/synced.key")
			})
		})
	}
}

func TestLateRuleTakesNoFileThatHasLeft(t *testing.T) {
	scene(t, func(s *schedule, a, _ *device) {
		(&program{schedule: s, on: a, id: 1}).makeAll("p/", "p/a.key", "p/b")
		s.pass(tick)
		s.isolate(a)
		s.put(a, ignore.FileName, "*.key", true)
		s.cutPower(a)
		s.restart(a)
		s.wantSent(a, "p/a.key")
	})
}

// TestCopiesUnderFaults has programs copy trees whose rules come last. No other device may ever
// get the name of a file that those cover, and no file may be lost.
func TestCopiesUnderFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				s := &schedule{ctx: t.Context(), world: newWorldOf(t, seed, 2+int(seed%2), watchForSecrets(t, seed))}
				defer s.end()
				s.write(s.devices[0], "old/file")
				s.settle()
				made := map[string]*device{}
				for i := range 4 {
					s.copyAmongFaults(&program{schedule: s, on: pick(s, s.devices...), id: order.Program(1 + i)}, made)
				}
				s.wantCopies(made)
			})
		})
	}
}

// watchForSecrets has each device check what it is sent. The name of a secret ends in that of its device.
func watchForSecrets(t *testing.T, seed uint64) func(int, *replica.Config) {
	return func(i int, cfg *replica.Config) {
		tap, own := cfg.Tap, string(rune('A'+i))
		cfg.Tap = func(e replica.Event) {
			tap(e)
			if e.Kind == replica.HeaderEntered && strings.Contains(e.Version.Name, "secret") &&
				!strings.HasSuffix(e.Version.Name, own) {
				t.Errorf("%s is sent %s", own, e.Version.Name)
			}
		}
		if seed%3 == 0 {
			cfg.CheckpointAfter = 2
		}
		if seed%5 == 0 {
			cfg.Retention = folder.Retention{Age: folder.None, Bytes: folder.None}
		}
	}
}

func (s *schedule) copyAmongFaults(p *program, made map[string]*device) {
	top := fmt.Sprint("p", p.id, "/")
	dirs := []string{top}
	p.make(top, "")
	for i := range 2 + s.IntN(12) {
		dir := pick(s, dirs...)
		name := fmt.Sprint(dir, i)
		if strings.Contains(dir, "secret") || s.IntN(3) == 0 {
			name += "secret" + p.on.name
		}
		made[name] = p.on
		switch f := p.on.files.ForPrograms().By(p.id); s.IntN(6) * min(i/2, 1) {
		case 1:
			dirs = append(dirs, name+"/")
			p.make(name+"/", "")
		case 2:
			p.make(dir+"temporary", name)
			s.do(func() (files.Result, error) { return f.Rename(s.ctx, dir+"temporary", name, files.RenameOptions{}) })
			p.make(name, name)
		case 3:
			p.make(name, name)
			s.do(func() (files.Result, error) { return f.Remove(s.ctx, name, false) })
			delete(made, name)
		default:
			p.make(name, name)
		}
		if i > 0 && s.fault(p.on, true) {
			break // Its user copies the rules before the device meets another.
		}
	}
	p.make(top+ignore.FileName, "*secret*")
	p.ended.Store(true)
	if s.IntN(2) == 0 {
		s.cutPowerAtWrite(p.on, s.IntN(60))
	}
	for range s.IntN(8) {
		s.fault(p.on, false)
	}
}

// cutPowerAtWrite restarts a device after it has made so many changes to its disk, or has rested.
func (s *schedule) cutPowerAtWrite(d *device, changes int) {
	synctest.Wait()
	d.disk.Before = func(simdisk.Op, string) error {
		if changes--; changes < 0 {
			d.disk.Kill()
		}
		return nil
	}
	for end := time.Now().Add(time.Second); time.Now().Before(end); {
		if !s.doJob(d) {
			time.Sleep(tick)
		}
	}
	synctest.Wait()
	d.disk.Before = nil
	s.cutPower(d)
	s.start(d)
}

// fault lets something happen around a device, and reports whether that has lost power.
func (s *schedule) fault(d *device, copying bool) (cut bool) {
	switch other := pick(s, s.devices...); s.IntN(8) {
	case 0:
		s.note("%s is cut off", other.name)
		s.isolate(other)
	case 1:
		s.cutPower(other)
		s.start(other)
		cut = other == d
	case 2, 3:
		s.note("all connect")
		s.connectAll()
	case 4:
		s.write(other, "old/file")
	}
	for n, end := s.IntN(60), time.Now().Add(time.Second); n > 0 && (!copying || time.Now().Before(end)); n-- {
		s.step()
	}
	return cut
}

func (s *schedule) wantCopies(made map[string]*device) {
	for range 2 {
		for _, d := range s.devices {
			s.settle()
			s.check(s.call(func() error { return d.files.Sync(s.ctx, replica.All, time.Minute) }, s.step))
		}
	}
	for _, d := range s.devices {
		s.check(replica.Check(d.shared.Replica))
		for name, by := range made {
			secret := strings.Contains(name, "secret")
			e, err := d.files.ForPrograms().Stat(s.ctx, name)
			if secret && d != by && errors.Is(err, fs.ErrNotExist) {
				continue
			} else if err != nil || e.Ignored != secret || !e.IsDir() && e.Size() != int64(len(name)) {
				s.fail("%s has %s's %s wrong (%v), in %v", d.name, by.name, name, err, s.look(d))
			}
		}
	}
}

func TestFilesThatFormat3WasHoldingAreJudgedAfterAKillAtAnyStep(t *testing.T) {
	for changes := range 40 {
		bubble.Test(t, func(t *testing.T) {
			s := &schedule{world: newWorld(t, uint64(2*changes)), ctx: t.Context()}
			defer s.end()
			s.settle()
			a := s.devices[0]
			r, err := a.store.OpenPrivate()
			s.check(err)
			private := files.New(r, content.NewCodec([32]byte{1}, a.entropy)).ForPrograms()
			held := func(mark string) files.Attrs {
				return files.Attrs{Xattrs: map[string][]byte{"lockbox.held": []byte(mark)}}
			}
			s.do(func() (files.Result, error) { return private.Mkdir(s.ctx, "p", held("\x01"), false) })
			for _, name := range []string{"a.key", "a.c", "sed123", ignore.FileName} {
				s.do(func() (files.Result, error) {
					return private.Put(s.ctx, "p/"+name, strings.NewReader("*.key"), files.PutOptions{Attrs: held("sed123")})
				})
			}
			s.settle()
			s.cutPower(a)
			s.start(a)
			go func(f *files.Folder) {
				time.Sleep(tick)
				_ = f.SendMoved(s.ctx) // The power fails.
			}(a.files)
			s.cutPowerAtWrite(a, changes)
			s.settle()
			s.wantSent(a, "p/a.c", "p/"+ignore.FileName, "!p/a.key", "!p/sed123")
			s.put(a, "p/"+ignore.FileName, "", true)
			s.cutPower(a)
			s.start(a)
			s.wantSent(a, "!p/a.key")
		})
	}
}

func TestSaveThatARuleTakesIsNotCalledSynced(t *testing.T) {
	scene(t, func(s *schedule, a, b *device) {
		s.isolate(b)
		s.put(a, ignore.FileName, "*.key", true)
		var res files.Result
		s.do(func() (_ files.Result, err error) {
			res, err = b.files.Put(s.ctx, "id.key", strings.NewReader("secret"), files.PutOptions{})
			return res, err
		})
		s.connectAll()
		err := s.call(func() error { _, err := b.files.Wait(s.ctx, res, replica.Synced, 0); return err }, s.step)
		if !errors.Is(err, replica.ErrTaken) {
			s.fail("the wait gives %v", err)
		}
	})
}

func TestCopyWaitsForRoomToKeepWhatItsRulesCover(t *testing.T) {
	scene(t, func(s *schedule, a, b *device) {
		secret := make([]byte, 3<<20)
		must.Get(a.entropy.Read(secret))
		before := b.disk.Used()
		p := &program{schedule: s, on: a, id: 1}
		p.makeAll("p/", "p/a.c")
		p.make("p/a.key", string(secret))
		p.make("p/"+ignore.FileName, "*.key")
		a.disk.Full = a.disk.Used() + 1<<20
		p.ended.Store(true)
		s.idle(time.Minute)
		s.wantListed(b, "!p/a.key")
		var report ignored.Report
		s.check(s.call(func() error { report = a.store.Report(); return nil }, s.step))
		if report.Stuck == nil {
			s.fail("the status is not told")
		}
		synctest.Wait()
		a.disk.Full = 0
		s.idle(time.Minute)
		s.wantSent(a, "!p/a.key", "p/a.c")
		if got := b.disk.Used() - before; got > 1<<20 {
			s.fail("%s has been sent %d bytes", b.name, got)
		}
	})
}

func TestChangesInsideACopyKeepTheirOrder(t *testing.T) {
	scene(t, func(s *schedule, a, _ *device) {
		(&program{schedule: s, on: a, id: 1}).makeAll("p/", "p/1", "p/s/", "p/s/2")
		f := a.files.ForPrograms()
		moved, err := f.By(2).Rename(s.ctx, "p/s/2", "p/2", files.RenameOptions{})
		s.check(err)
		removed, err := f.By(3).Remove(s.ctx, "p/s", false)
		s.check(err)
		if strike := removed.Receipts[0].Versions[0]; !slices.Contains(strike.Needs, moved.Entry.Dot) {
			s.fail("the directory's deletion follows %v, and not the move %v", strike.Needs, moved.Entry.Dot)
		}
	})
}
