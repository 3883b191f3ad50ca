package foldersim

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/files"
)

// A theft is a story of an owner's device A, a stolen one B, and a member C. Each line is one of:
//
//	B put f B-1   a device's command. Each text starts with the device's name.
//	meet A B      those two are in reach of each other for a while.
//	noticed       is when the owner at first thinks that B was stolen.
//	conflicts     says that f and u.app had conflict copies before, which are called f~ and u~.app.
//
// B is then evicted, and C may have changes of B's that A lacks.
type theft []string

// A robbed is a world in which a theft has been played.
type robbed struct {
	*schedule
	owner, member  *device
	thief          circle.DeviceID
	since, noticed time.Time
	start          outcome
	firstNames     []string
	// owed has the texts that must outlive the undo. under has those that each of the thief's has taken the place of, and deleted those that it has left nothing of.
	owed    map[string]bool
	under   map[string][]string
	deleted []string
	// left has the paths that the last run could not take back.
	left []string
	// wrong is the first thing that was found to be.
	wrong string
}

func (r *robbed) complain(format string, args ...any) {
	r.wrong = cmp.Or(r.wrong, fmt.Sprintf(format, args...))
}

func (story theft) play(t *testing.T, seed uint64) *robbed {
	s := &schedule{world: newWorldOf(t, seed, 3, withHistory), ctx: t.Context()}
	thief := s.devices[1]
	r := &robbed{schedule: s, owner: s.devices[0], member: s.devices[2], thief: thief.shared.Self(), owed: map[string]bool{}, under: map[string][]string{}}
	s.settle()
	s.script(r.owner, "put f A-f; put g A-g; put d/f A-df; put d/g A-dg; put u.app/f A-uf; put u.app/g A-ug")
	r.meet(s.devices...)
	if slices.Contains(story, "conflicts") {
		s.script(r.owner, "put f A-f2; put u.app/f A-uf2")
		s.script(r.member, "put f C-f2; put u.app/f C-uf2")
		r.meet(s.devices...)
	}
	r.start, r.since, r.noticed = r.outcome(), time.Now(), time.Now()
	r.firstNames = slices.Sorted(maps.Keys(r.texts(r.owner)))
	for _, f := range r.start {
		r.owed[f.text] = true
	}
	for _, line := range story {
		s.idle(time.Second)
		switch words := strings.Fields(line); words[0] {
		case "conflicts":
		case "noticed":
			r.noticed = time.Now()
		case "meet":
			r.meet(s.devices[words[1][0]-'A'], s.devices[words[2][0]-'A'])
		default:
			r.work(s.devices[words[0][0]-'A'], words[1:])
		}
	}
	s.cutPower(thief)
	s.devices = []*device{r.owner, r.member}
	key := ed25519.NewKeyFromSeed(make([]byte, 32))
	record := must.Get(r.owner.shared.Log().Evict(r.thief, r.owner.shared.Self(), org.KeyOf(key)))
	s.check(record.Sign(r.owner.shared.cfg.Sign, key))
	s.check(r.owner.shared.Merge([][]byte{record.Marshal()}))
	s.idle(time.Second)
	return r
}

// work does nothing if its command cannot be done. sed saves by renaming.
func (r *robbed) work(d *device, words []string) {
	before := r.texts(d)
	for i, word := range words {
		top, inside, _ := strings.Cut(word, "/")
		for _, name := range slices.Concat(r.firstNames, slices.Sorted(maps.Keys(before))) {
			if strings.Contains(top, "~") && copyMark.ReplaceAllString(name, "~") == top {
				words[i] = path.Join(name, inside)
			}
		}
		if strings.Contains(words[i], "~") {
			return
		}
	}
	text := words[len(words)-1]
	if words[0] == "sed" && r.command(d, "put", words[1]+".new", text) == nil {
		_ = r.command(d, "mv", words[1]+".new", words[1])
	} else {
		_ = r.command(d, words...)
	}
	after := r.texts(d)
	if d.shared.Self() == r.thief {
		r.noteTheft(before, after)
		return
	}
	var given []string
	for name, had := range before {
		if count(after, had) < count(before, had) {
			given = append(given, had)
		}
		if after[name] != had && (words[0] != "mv" || before[words[1]] != "/") {
			given = append(given, slices.DeleteFunc(slices.Clone(r.under[had]), func(old string) bool { return count(after, old) > 0 })...)
		}
	}
	if words[0] == "rm" && before[words[1]] == "/" { // What the thief had deleted may have been in there.
		given = append(given, r.deleted...)
	}
	for _, had := range given {
		delete(r.owed, had)
	}
	if count(after, text) > 0 {
		r.owed[text] = true
	}
}

func (r *robbed) noteTheft(before, after map[string]string) {
	var gone []string
	for name, text := range before {
		if after[name] != text {
			gone = append(append(gone, text), r.under[text]...)
		}
	}
	for name, text := range after {
		if before[name] != text {
			r.under[text] = append(r.under[text], gone...)
		}
	}
	r.deleted = append(r.deleted, slices.DeleteFunc(gone, func(text string) bool { return count(after, text) > 0 })...)
}

func isEmpty(texts map[string]string, dir string) bool {
	return !slices.ContainsFunc(slices.Collect(maps.Keys(texts)), func(name string) bool { return strings.HasPrefix(name, dir+"/") })
}

func count(texts map[string]string, text string) (n int) {
	for _, has := range texts {
		if has == text {
			n++
		}
	}
	return n
}

func (r *robbed) meet(some ...*device) {
	r.connectAll()
	for _, d := range r.devices {
		if !slices.Contains(some, d) {
			r.isolate(d)
		}
	}
	r.idle(20 * time.Second)
	for _, d := range some {
		r.isolate(d)
	}
}

func (r *robbed) undo(u files.Undo) []folder.Undone {
	var res files.Result
	r.check(r.call(func() (err error) {
		res, err = r.owner.files.History().Undo(r.ctx, u)
		return err
	}, r.step))
	r.note("the undo does %v", res.Undone)
	r.left = nil
	for _, step := range res.Undone {
		if step.Action != folder.Restored && step.Action != folder.Removed {
			r.left = append(r.left, step.Path)
		}
	}
	return res.Undone
}

// approve is the user's command after its dry run, and must do what that has listed.
func (r *robbed) approve(since time.Time) (listed []folder.Undone) {
	u := files.Undo{Device: r.thief, Since: since, Approved: new(causal.Set)}
	r.check(r.call(func() (err error) {
		listed, *u.Approved, err = r.owner.files.History().PlanUndo(r.ctx, u)
		return err
	}, r.step))
	before := r.texts(r.owner)
	r.note("the user approves, with %q", before)
	if done := r.undo(u); !slices.Equal(listed, done) {
		r.complain("list: the undo listed %v, and says that it did %v", listed, done)
	}
	r.idle(20 * time.Second)
	after := r.texts(r.owner)
	r.note("that leaves %q", after)
	// A name in a list stands for its conflict copies too.
	covers := func(listed, name string) bool {
		if marks := copyMark.FindAllStringIndex(name, -1); len(marks) > 1 { // It may be that of a copy itself.
			if last := marks[len(marks)-1]; name[:last[0]]+name[last[1]:] == listed {
				return true
			}
		}
		return listed != "" && (under(secondTry.ReplaceAllString(name, ")"), listed) || under(name, listed) || under(copyMark.ReplaceAllString(name, ""), listed))
	}
	for _, step := range listed {
		came := slices.ContainsFunc(slices.Collect(maps.Keys(after)), func(name string) bool { return covers(step.Path, name) })
		// Another directory may take the place of one that goes, and what was in that is listed too.
		stays := after[step.Path] != "" && after[step.Path] == before[step.Path] && (after[step.Path] != "/" || isEmpty(after, step.Path))
		if step.Action == folder.Restored && !came || step.Action == folder.Removed && stays {
			r.complain("promise: %v is not done: %q became %q", step, before, after)
		}
	}
	for _, name := range slices.Concat(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(after))) {
		text := cmp.Or(before[name], after[name])
		relabelled := copyMark.MatchString(name) && count(before, text) == count(after, text)
		isListed := slices.ContainsFunc(listed, func(step folder.Undone) bool { return covers(step.Path, name) || covers(step.From, name) })
		if before[name] != after[name] && text != "/" && !relabelled && !isListed {
			r.complain("unlisted: %s is not in %v: %q became %q", name, listed, before, after)
		}
	}
	return listed
}

// follow has the member in reach for a while, and repeats the undo as a device does.
func (r *robbed) follow(since time.Time) {
	r.note("C is in reach")
	r.connectAll()
	for second := range 30 {
		r.idle(time.Second)
		news := false
		r.check(r.owner.shared.View(func(t *folder.Tree) { news = t.TakeNewsOf(r.thief) }))
		if news || r.left != nil && second%10 == 0 {
			r.undo(files.Undo{Device: r.thief, Since: since, Approved: new(causal.Set), OnlyNew: true})
		}
	}
}

// A file's path has a tilde for what the name of a conflict copy adds.
type file struct{ path, text string }

func (f file) isThiefs() bool { return strings.HasPrefix(f.text, "B-") }
func (f file) inUnitOrCopy() bool {
	return strings.Contains(f.path, ".app") || strings.Contains(f.path, "~")
}
func (f file) String() string { return f.path + "=" + f.text }

// An outcome is sorted.
type outcome []file

var (
	copyMark  = regexp.MustCompile(` \(conflict[^)]*\)`)
	secondTry = regexp.MustCompile(` 2\)`)
)

func (o outcome) sorted() outcome {
	slices.SortFunc(o, func(a, b file) int { return strings.Compare(a.String(), b.String()) })
	return slices.Compact(o)
}

// unmarked does not tell which side of a conflict has the name.
func (o outcome) unmarked() (all outcome) {
	for _, f := range o {
		all = append(all, file{strings.ReplaceAll(f.path, "~", ""), f.text})
	}
	return all.sorted()
}

func (r *robbed) outcome() (all outcome) {
	texts := r.texts(r.owner)
	if others := r.texts(r.member); !maps.Equal(texts, others) {
		r.complain("apart: A has %q, and C has %q", texts, others)
	}
	for name, text := range texts {
		if text != "/" {
			all = append(all, file{copyMark.ReplaceAllString(name, "~"), text})
		}
	}
	return all.sorted()
}

// finish is outcome, once the undo should have nothing left to do.
func (r *robbed) finish() outcome {
	all := r.outcome()
	for _, text := range slices.Sorted(maps.Keys(r.owed)) {
		if !slices.ContainsFunc(all, func(f file) bool { return f.text == text }) {
			r.complain("lost: %s is not in %q, and it leaves %q", text, all, r.left)
		}
	}
	if r.left == nil && len(r.approve(r.since)) > 0 {
		r.complain("again: another run finds more to do in %q", all)
	}
	return all
}
