package foldersim

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/shell/files"
	"lockbox/test/bubble"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first schedule")
	seeds     = flag.Uint64("seeds", 16, "how many to run")
)

func TestSchedules(t *testing.T) { runSchedules(t, false) }

func TestSchedulesThatDeleteRules(t *testing.T) { runSchedules(t, true) }

func runSchedules(t *testing.T, deletesRules bool) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				s := &schedule{world: newWorld(t, seed), ctx: t.Context(), rules: map[token][]string{}, saves: map[token]*save{}, vacated: map[vacancy]time.Time{}, last: 100}
				s.deletesRules = deletesRules
				s.run()
			})
		})
	}
}

// A schedule makes random calls on the devices, among random frames and faults. No frame
// moves during a call, so the model knows what the call saw.
type schedule struct {
	*world
	ctx   context.Context
	last  token
	rules map[token][]string
	saves map[token]*save
	// vacated says when a program last moved or deleted an ignored file. One that saves so keeps its file ignored.
	vacated map[vacancy]time.Time
	// deletesRules adds calls that delete just a rules file. taken has the patterns of the rules
	// that calls have deleted, until endGaps.
	deletesRules bool
	taken        []string
}

// A vacancy has no directory, since that may move.
type vacancy struct {
	on   *device
	name string
}

// A save is what is owed to one token.
type save struct {
	by *device
	// secret says that it was ignored when it was made, and that its user has not sent it.
	secret bool
	// held says that no rule covered it, but that one which had been deleted may have.
	held bool
	// earlier has the patterns of the rules that it has replaced, which a device may have seen last.
	earlier []string
	// durable says that a wait for the disk has returned, and replaced that some call was
	// made on it that removes it.
	durable, replaced bool
	// torn says that its device has lost power, and that it was not known to be durable.
	torn bool
}

func (s *schedule) end() {
	for _, d := range s.devices {
		s.cutPower(d)
	}
}

func (s *schedule) run() {
	defer s.end()
	s.settle()
	for range 150 {
		switch d, dice := s.devices[s.IntN(len(s.devices))], s.IntN(100); {
		case dice < 3:
			s.note("%s is cut off", d.name)
			s.isolate(d)
		case dice < 5:
			s.cutPower(d)
			s.restart(d)
		case dice < 15:
			s.note("all connect")
			s.connectAll()
		case dice < 20:
			s.note("all settle")
			s.settle()
			s.endGaps()
		default:
			s.act(d)
		}
		for range s.IntN(3) * s.IntN(30) {
			s.step()
		}
	}
	s.finish()
}

func (s *schedule) settle() {
	s.connectAll()
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); {
		s.step()
	}
}

// endGaps has every device look at its rules while all are in reach. Those that are missing are then gone for good.
func (s *schedule) endGaps() {
	if len(s.taken) == 0 {
		return
	}
	for _, d := range s.devices {
		if err := s.unignore(d, "missing"); !errors.Is(err, syscall.ENOENT) {
			s.check(err)
		}
	}
	s.taken = nil
}

func (s *schedule) unignore(d *device, name string) error {
	return s.call(func() error {
		_, _, err := d.files.Unignore(s.ctx, name)
		return err
	}, s.step)
}

// restart checks that a power cut has sent no secret.
func (s *schedule) restart(d *device) {
	for _, x := range s.saves {
		x.torn = x.torn || x.by == d && !x.durable
	}
	s.start(d)
	// By then it has given up the saves that were torn.
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end); {
		if !s.doJob(d) {
			time.Sleep(tick)
		}
	}
	for d.hasPrivate && d.private.Status().Absent > 0 && s.doJob(d) { // That may fall due at the last tick.
	}
	s.look(d)
}

// look lists a device, and checks that it has no secret but its own, and shares none.
// It returns nil if the device is catching up.
func (s *schedule) look(d *device) view {
	v := view{}
	err := d.files.ForPrograms().Walk(s.ctx, "", true, func(e files.Entry, p files.Presence) error {
		v[e.Path] = entry{token(e.Size()), e.Ignored, !p.Local}
		if x := s.saves[token(e.Size())]; x != nil && x.secret && (!e.Ignored || x.by != d) {
			s.fail("%s shows %s (%d), which is %s's secret", d.name, e.Path, e.Size(), x.by.name)
		}
		return nil
	})
	if errors.Is(err, replica.ErrCatchingUp) {
		return nil
	}
	s.check(err)
	return v
}

func pick[T any](s *schedule, from ...T) T { return from[s.IntN(len(from))] }

// name is often one that the device has.
func (s *schedule) name(v view) string {
	have := slices.DeleteFunc(slices.Sorted(maps.Keys(v)), func(name string) bool {
		return path.Base(name) == ignore.FileName || madeUp(name)
	})
	if len(have) > 0 && s.IntN(2) == 0 {
		return pick(s, have...)
	}
	return pick(s, "", "", "a/", "b/", "x/", "a/x/", "a/b/") + pick(s, "a", "b", "x", "f.o", "g.o", "f.c")
}

func (s *schedule) text(t token) string {
	text := strings.Join(s.rules[t], "\n") + "\n#"
	return text + strings.Repeat(fmt.Sprint(t), int(t))[:int(t)-len(text)]
}

func (s *schedule) newToken(d *device, name string) token {
	if s.last++; path.Base(name) == ignore.FileName {
		s.rules[s.last] = pick(s, []string{"*.o"}, []string{"*.o", "x"}, []string{"x/"}, []string{"*.o", "x/"}, []string{})
	}
	s.saves[s.last] = &save{by: d}
	return s.last
}

// An action is a call, and what the model makes of it.
type action struct {
	about string
	call  func() (files.Result, error)
	after view
	ok    bool
	// made are its saves, by path, and moved where it has put what was there already.
	made        map[string]token
	from, moved string
	unignored   string
	// refills says that it makes a file, or moves one, where an ignored one has just been.
	refills bool
}

func (s *schedule) choose(d *device, f *files.Folder, before view) (a action) {
	a.after, a.made = maps.Clone(before), map[string]token{}
	p, q, kind := s.name(before), s.name(before), pick(s, "put", "put", "put", "rules", "mkdir", "mv", "mv", "mv", "rm", "rm -r", "import", "unignore")
	inside := s.IntN(2) == 0
	if rules := before.rulesFiles(); s.deletesRules && len(rules) > 0 && s.IntN(10) == 0 {
		p, kind = pick(s, rules...), "rm"
	}
	switch kind {
	case "rules":
		p = pick(s, "", "", "a/", "b/", "a/x/") + ignore.FileName
		fallthrough
	case "put":
		t := s.newToken(d, p)
		a.ok, a.made[p], q = a.after.put(p, t), t, fmt.Sprint(t, s.rules[t])
		a.call = func() (files.Result, error) {
			f, name := s.inside(f, p, inside)
			return f.Put(s.ctx, name, strings.NewReader(s.text(t)), files.PutOptions{})
		}
	case "mkdir":
		a.ok, a.call = a.after.mkdir(p), func() (files.Result, error) {
			f, name := s.inside(f, p, inside)
			return f.Mkdir(s.ctx, name, files.Attrs{}, false)
		}
	case "mv":
		a.ok, a.from, a.moved, a.call = a.after.rename(p, q), p, q, func() (files.Result, error) { return f.Rename(s.ctx, p, q, files.RenameOptions{}) }
	case "rm", "rm -r":
		a.ok, a.call = a.after.remove(p, kind == "rm -r"), func() (files.Result, error) { return f.Remove(s.ctx, p, kind == "rm -r") }
	case "import":
		if p = pick(s, "a", "b", "a/b"); maps.Clone(before).put(p+"/x/f.c", 1) && !before.isDir(p+"/f.o") {
			names := []string{p + "/f.o", p + "/x/f.c", p + "/" + ignore.FileName}
			for _, name := range names {
				a.made[name] = s.newToken(d, name)
				a.ok = a.after.put(name, a.made[name])
			}
			q, a.call = fmt.Sprint(a.made, s.rules[s.last]), func() (files.Result, error) { return s.importLate(f, names, a.made) }
			break
		}
		fallthrough
	default:
		_, found := before[p]
		kind, a.ok, a.unignored, a.call = "unignore", found, p, func() (files.Result, error) {
			res, _, err := f.Unignore(s.ctx, p)
			return res, err
		}
	}
	a.about = fmt.Sprint(kind, " ", p, " ", q)
	return a
}

// inside starts a path from its directory, as the mount does, if that is wanted and there.
func (s *schedule) inside(f *files.Folder, name string, wanted bool) (*files.Folder, string) {
	if dir, err := f.ForPrograms().Stat(s.ctx, path.Dir(name)); wanted && err == nil && dir.IsDir() {
		return f.In(dir.Dir), path.Base(name)
	}
	return f, name
}

func (s *schedule) importLate(f *files.Folder, names []string, made map[string]token) (files.Result, error) {
	spool := files.NewSpool(s.ctx, f)
	defer spool.Close()
	for _, name := range names {
		if err := spool.Add(files.Item{Path: name, Kind: folder.File, Body: strings.NewReader(s.text(made[name]))}); err != nil {
			return files.Result{}, err
		}
	}
	return f.Import(s.ctx, spool.Items())
}

// act makes one call, during which the power may fail.
func (s *schedule) act(d *device) {
	before, f, by := s.look(d), d.files, "a command"
	if before == nil {
		return
	} else if s.IntN(2) == 0 {
		f, by = f.ForPrograms(), "a program"
	}
	a, waits, cut := s.choose(d, f, before), s.IntN(2) == 0, false
	s.note("%s, %s: %s", d.name, by, a.about)
	s.release(before, &a)
	for _, name := range append(slices.Collect(maps.Keys(a.made)), a.moved) {
		a.refills = a.refills || time.Since(s.vacated[vacancy{d, path.Base(name)}]) < 10*time.Second
	}
	waiting := s.waiting(d) // An edit that waits for its content may show during the call.
	err := s.call(func() error {
		res, err := a.call()
		if err == nil {
			err = f.SendMoved(s.ctx)
		}
		if err == nil && waits {
			_, err = f.Wait(s.ctx, res, replica.Saved, 0)
		}
		return err
	}, func() {
		if !cut && s.IntN(60) == 0 {
			cut = true
			s.cutPower(d)
		} else if cut || !s.doJob(d) {
			time.Sleep(tick)
		}
	})
	for name, e := range before {
		if by == "a program" && e.ignored && e.token != 0 && a.after[name] != e && a.made[name] == 0 {
			s.vacated[vacancy{d, path.Base(name)}] = time.Now()
		}
	}
	if a.ok && !errors.Is(err, syscall.EXDEV) {
		s.owe(before, &a, waits && err == nil)
	}
	if s.note("  gave %v", err); cut {
		s.restart(d)
	} else if after := s.look(d); after != nil && s.waiting(d).Includes(waiting) && !errors.Is(err, replica.ErrCatchingUp) {
		if !waiting.Includes(s.waiting(d)) {
			s.dropLost(before, after, &a)
		}
		s.compare(before, after, &a, err)
	}
}

// dropLost is for a call during which a job has taken placeholders out of the folder. That is
// right only for saves whose content never came, and which a power cut may have torn.
func (s *schedule) dropLost(before, after view, a *action) {
	for _, e := range before {
		if x := s.saves[e.token]; e.absent && x != nil && x.torn && after.count(e.token) == 0 {
			for _, v := range []view{before, a.after} {
				maps.DeleteFunc(v, func(_ string, other entry) bool { return other.token == e.token })
			}
		}
	}
}

func (s *schedule) waiting(d *device) (dots causal.Set) {
	s.check(d.shared.View(func(t *folder.Tree) { dots = slices.Clone(t.Waiting) }))
	return dots
}

// release ends the secrecy of the ignored files that a call asks to send. Nothing else does.
func (s *schedule) release(before view, a *action) {
	for name, e := range before {
		if e.token == 0 || !e.ignored {
			continue
		}
		matched, unsure := before.matches(name, s.rules)
		if a.unignored != "" && under(name, a.unignored) && !matched {
			s.saves[e.token].secret = false
		} else if a.from != "" && under(name, a.from) && before[a.from].ignored && (matched || unsure || madeUp(name) || before.hasRulesInConflict()) {
			if still, _ := a.after.matches(a.moved+name[len(a.from):], s.rules); !still {
				s.saves[e.token].secret = false
			}
		}
	}
}

// owe notes what a call has done to the promises, whether or not it got to its end.
func (s *schedule) owe(before view, a *action, durable bool) {
	for name, e := range before {
		if e.token != 0 && a.after.count(e.token) < before.count(e.token) {
			x, patterns := s.saves[e.token], slices.Concat(s.saves[e.token].earlier, s.rules[e.token])
			if x.replaced = true; a.made[name] == 0 {
				s.taken = append(s.taken, patterns...)
			} else {
				s.saves[a.made[name]].earlier = patterns
			}
		}
	}
	for name, t := range a.made {
		old, existed := before[name]
		matched, unsure := a.after.matches(name, s.rules)
		s.saves[t].held = old.token != 0 && s.saves[old.token].held || !existed && !matched && s.mayBeHeld(name)
		if s.saves[t].durable = durable; (old.ignored && old.token != 0 && !s.saves[t].held || !existed && matched && !unsure) && path.Base(name) != ignore.FileName && !madeUp(name) {
			s.saves[t].secret = true
		}
	}
	if old, ok := before[a.moved]; a.moved != a.from && a.after[a.moved].token != 0 && ok && (!old.ignored || old.token != 0 && s.saves[old.token].held) {
		s.saves[a.after[a.moved].token].secret = false // It is shared, as what it replaces was.
	}
}

// mayBeHeld reports whether a rule that has been deleted could match a file.
func (s *schedule) mayBeHeld(name string) bool {
	return slices.ContainsFunc(s.taken, func(pattern string) bool { return globs(pattern, strings.Split(name, "/")) })
}

func (s *schedule) compare(before, after view, a *action, err error) {
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(a.after))) {
		// A deleted directory stays only for the sake of the ignored files in it.
		if _, stays := after[name]; !stays && a.after[name].ignored && a.after.isDir(name) && !a.after.hasChildren(name) {
			delete(a.after, name)
		}
	}
	for _, name := range append(slices.Collect(maps.Keys(a.made)), a.moved) {
		if before[name].ignored && before.isDir(name) && !before.hasFiles(name) && (after[name].token != 0 || name == a.moved && !a.ok && err == nil) {
			return // Such a directory may go as the call begins.
		}
	}
	if !a.ok && err == nil && before.isDir(a.from) && before.hasOnlyHusks(a.moved, s.rules) {
		return // So may those in the target of a move, which is then empty.
	}
	if errors.Is(err, replica.ErrNotHere) && before[a.from].absent && before[a.moved].token != 0 && maps.Equal(before, after) {
		return // A move over a file is a save, and needs its bytes.
	}
	if before.hasMadeUpNames() || after.hasMadeUpNames() || errors.Is(err, syscall.EXDEV) && before[a.from].ignored && maps.Equal(before, after) {
		return
	} else if (err == nil) != a.ok || !maps.Equal(after.tokens(), a.after.tokens()) {
		s.fail("from %v\nthe call gave %v and %v\nwant success %t and %v", before, err, after, a.ok, a.after.tokens())
	}
	for name := range a.made {
		old, existed := before[name]
		if matched, unsure := after.matches(name, s.rules); a.ok && after[name].ignored && (existed && !old.ignored || !existed && !matched && !unsure && !after[path.Dir(name)].ignored && !a.refills && !s.mayBeHeld(name)) {
			s.fail("%s is ignored in %v", name, after)
		}
	}
	for name, e := range after {
		if matched, unsure := after.matches(name, s.rules); a.unignored != "" && under(name, a.unignored) && e.token != 0 && e.ignored && !matched && !unsure && !s.mayBeHeld(name) {
			s.fail("%s is still ignored in %v", name, after)
		}
	}
}

// sendUncovered checks that no file is held for good.
func (s *schedule) sendUncovered() {
	for _, d := range s.devices {
		before := s.look(d)
		for name, e := range before {
			if matched, _ := before.matches(name, s.rules); e.ignored && e.token != 0 && !matched {
				s.saves[e.token].secret = false
			}
		}
		s.check(s.unignore(d, ""))
		after := s.look(d)
		for name, e := range after {
			if matched, unsure := after.matches(name, s.rules); e.ignored && e.token != 0 && !matched && !unsure && !madeUp(name) && !after.hasRulesInConflict() {
				s.fail("%s is still ignored in %v", name, after)
			}
		}
		s.settle()
	}
}

// finish has the devices meet, and checks all that is owed.
func (s *schedule) finish() {
	for range 3 {
		for _, d := range s.devices {
			s.settle()
			s.check(s.call(func() error { return d.files.Sync(s.ctx, replica.All, time.Minute) }, s.step))
		}
	}
	s.settle()
	s.endGaps()
	s.sendUncovered()
	found, first := map[token]bool{}, s.look(s.devices[0])
	for _, d := range s.devices {
		v := s.look(d)
		if v == nil || !maps.Equal(v.shared(), first.shared()) {
			s.fail("%s has %v\nand the first %v", d.name, v, first)
		}
		for name, e := range v {
			if e.token == 0 {
				continue
			}
			found[e.token] = true
			file, err := d.files.Open(s.ctx, name)
			s.check(err)
			text, err := io.ReadAll(io.NewSectionReader(file, 0, file.Size()))
			if s.check(errors.Join(err, file.Close())); string(text) != s.text(e.token) {
				s.fail("%s has the wrong bytes in %s", d.name, name)
			}
		}
	}
	for t, x := range s.saves {
		if x.durable && !x.replaced && !found[t] {
			s.fail("%s's save %d is lost, from %v", x.by.name, t, first)
		}
	}
}
