package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/files"
)

func (s *writer) undo(r *http.Request) (result files.Result, err error) {
	query := r.URL.Query()
	since, err := time.Parse(time.RFC3339, query.Get("since"))
	if err != nil {
		return result, badRequest("since must be an RFC 3339 time")
	}
	if now := s.device.Replica().Now(); since.After(now) {
		return result, badRequest("%s is in the future, so nothing was undone: it is now %s", text.Time(since), text.Time(now.In(since.Location())))
	}
	author, err := findDevice(s.device, query.Get("device"))
	if err != nil {
		return result, err
	}
	s.gatherHistory(r.Context())
	if flag(r, "dry_run") {
		result.Undone, err = s.device.Undoer().Plan(r.Context(), author.ID, since)
	} else {
		result, err = s.device.Undoer().Undo(r.Context(), author.ID, since)
	}
	// A device that has not heard may have taken changes after the eviction, so such
	// a time is a mistake only if it finds none.
	found := slices.ContainsFunc(result.Undone, func(step folder.Undone) bool { return step.Action != folder.Unsure })
	if at := s.device.Log().EvictedAt(author.ID); err == nil && !found && !at.IsZero() && since.After(at.Add(time.Second)) {
		err = badRequest("nothing was undone: %s is after the eviction of %s, at %s; give the time when you last had it",
			text.Time(since), text.Safe(author.Name), text.Time(at.In(since.Location())))
	}
	return result, err
}

func (s *writer) restore(r *http.Request) (done written, err error) {
	ctx, name, query := r.Context(), r.PathValue("path"), r.URL.Query()
	var at time.Time
	if query.Has("at") {
		switch at, err = time.Parse(time.RFC3339, query.Get("at")); {
		case err != nil || at.IsZero():
			return done, badRequest("at must be an RFC 3339 time")
		case query.Get("version") != "":
			return done, badRequest("give a version or a time, and not both")
		case at.After(s.device.Replica().Now()):
			return done, badRequest("%s is in the future, so nothing was restored", text.Time(at))
		}
	} else if query.Has("listing") {
		return done, badRequest("a listing goes only with a time")
	}
	done.Result, err = s.conditional(func(f *files.Folder, _ *http.Request) (result files.Result, err error) {
		s.gatherHistory(ctx)
		history := f.History()
		if query.Has("listing") {
			seen, err := s.listings.get(query.Get("listing"))
			if err != nil {
				return result, err
			}
			history = history.Over(seen)
		}
		switch {
		case flag(r, "dry_run"):
			if !at.IsZero() {
				shown, err := history.Shown()
				if err != nil {
					return result, err
				}
				done.listing = s.listings.add(shown)
			}
			result.Undone, err = history.PlanRestore(ctx, name, query.Get("version"), at)
			return result, err
		case !at.IsZero():
			return history.RestoreAt(ctx, name, at)
		}
		return history.Restore(ctx, name, query.Get("version"))
	})(r)
	return done, err
}

// judgeUndos tells of what undos have found since their commands ended.
func (s *Status) judgeUndos(known device.Safety) {
	for _, u := range known.LateUndos {
		news := "More changes by " + label(known, u.Device) + " arrived after their undo. "
		if n := u.Restored; n.Count > 0 {
			s.Notes = append(s.Notes, news+"It has brought back "+text.Files(n.Count, n.First)+".")
		}
		command := "`lockbox restore --device " + text.ShortID(u.Device.String()) + " --since " + u.Since.Format(time.RFC3339Nano) + "`"
		undo := "The undo of changes by " + label(known, u.Device)
		if n := u.Unapproved; n.Count > 0 {
			s.Problems = append(s.Problems, news+"It waits for your approval to delete "+text.Files(n.Count, n.First)+
				". Only that device's versions go. Run "+command+", first with `--dry-run`.")
		}
		if n := u.Left; n.Count > 0 {
			s.Problems = append(s.Problems, undo+" has yet to take back "+text.Files(n.Count, n.First)+". Run "+command+", first with `--dry-run`, which says why.")
		}
		if n := u.Beyond; n.Count > 0 {
			s.Notes = append(s.Notes, undo+" cannot take back "+text.Files(n.Count, n.First)+", since this device's history lacks what was there before. Try "+command+" on another.")
		}
		if u.Unapproved.Count+u.Left.Count > 0 {
			if s.UndosWaiting == nil {
				s.UndosWaiting = map[string]time.Time{}
			}
			s.UndosWaiting[u.Device.String()] = u.Since
		}
	}
}

// gatherHistory gives members a moment to connect to a cache, whose history is on them.
func (s *writer) gatherHistory(ctx context.Context) {
	if s.device.Replica().Status().CacheSize > 0 {
		s.company.gather(ctx)
	}
}

// report adds an undo's steps to a change.
func (c *Change) report(steps []folder.Undone) {
	for _, step := range steps {
		switch step.Action {
		case folder.Unsure:
			c.Unsure = append(c.Unsure, step.Path)
		case folder.LeftOut:
			c.LeftOut = append(c.LeftOut, step.Path)
		default:
			c.Undone = append(c.Undone, Undone{Path: step.Path, Action: string(step.Action), From: step.From})
		}
	}
	c.Unsure = slices.Compact(c.Unsure)
}

// leftOver fails if a change is an undo or a restore that cannot bring everything back.
func leftOver(done Change) error {
	var reasons []string
	if count, paths := done.pathsWith(folder.Beyond); count != "" {
		reasons = append(reasons, fmt.Sprintf("this device's history may lack what %s held before (%s); `lockbox history PATH` on another device may have it", count, paths))
	}
	if count, paths := done.pathsWith(folder.NotHere); count != "" {
		reasons = append(reasons, fmt.Sprintf("what %s held before (%s) is only on members that are offline; bring one online, and do this again", count, paths))
	}
	if count, paths := done.pathsWith(folder.Unapproved); count != "" {
		reasons = append(reasons, fmt.Sprintf("the list did not have %s (%s), so nothing is deleted there; "+
			"do this again to delete that too", count, paths))
	}
	if count, paths := done.pathsWith(folder.BuiltOn); count != "" {
		reasons = append(reasons, fmt.Sprintf("another device has built on those changes in %s (%s), whose files go back only together; "+
			"if doing this again does not put that work beside it, `lockbox restore PATH --at TIME` takes back the work of both", count, paths))
	}
	if count, paths := done.pathsWith(folder.Busy); count != "" {
		reasons = append(reasons, fmt.Sprintf("%s (%s) changed meanwhile, or may yet; do this again once nothing writes there", count, paths))
	}
	if count, paths := done.pathsWith(folder.PassedOver); count != "" {
		reasons = append(reasons, fmt.Sprintf("a program has since deleted %s (%s) just after a save, as one does with a journal that must not come back; "+
			"if that was a mistake, restore each by name, or use `--at TIME`", count, paths))
	}
	if reasons == nil {
		return nil
	}
	return &Error{Code: CodeIncomplete, Saved: &done, Message: "the result is incomplete: " + strings.Join(reasons, "; and ")}
}

// pathsWith counts the steps with an action, and names the first. Both are empty if there is none.
func (c *Change) pathsWith(action folder.Action) (count, names string) {
	const shown = 10
	var paths []string
	for _, step := range c.Undone {
		if step.Action == string(action) {
			paths = append(paths, text.Safe(step.Path))
		}
	}
	if paths = slices.Compact(paths); paths == nil {
		return "", ""
	}
	if count = text.Count(len(paths), "path"); len(paths) > shown {
		paths = append(paths[:shown], "...")
	}
	return count, strings.Join(paths, ", ")
}

// Removals counts the steps that delete something.
func (c *Change) Removals() (n int) {
	for _, step := range c.Undone {
		if step.Removes() {
			n++
		}
	}
	return n
}

// Removes reports whether the step deletes something.
func (u Undone) Removes() bool { return u.Action == string(folder.Removed) }
