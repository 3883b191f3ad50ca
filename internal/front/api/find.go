package api

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/unit"
	"lockbox/internal/shell/files"
)

// FoundAtOnce is the most entries that one answer of Search or Deleted holds.
const FoundAtOnce = 100

// Found is part of what a search matched.
type Found struct {
	Total int `json:"total"`
	// An entry that is not Current is deleted, at its Time and by its Device.
	Entries []Revision `json:"entries"`
}

// Search returns the files, present or deleted, whose paths hold every word
// typed, best first. It skips the first from of them.
func (c *Client) Search(ctx context.Context, typed string, from int) (Found, error) {
	return get[Found](ctx, c, "search", url.Values{"q": {typed}, "from": {strconv.Itoa(from)}})
}

// Deleted returns what has been deleted under a directory, newest first. A
// deleted directory stands for all that was in it. What a unit's own program has
// deleted is listed only for that unit, or a directory in it.
func (c *Client) Deleted(ctx context.Context, dir string, from int) (Found, error) {
	return get[Found](ctx, c, at("deleted", dir), url.Values{"from": {strconv.Itoa(from)}})
}

type match struct {
	files.Entry
	present bool
	rank    int
}

func (s *reader) search(r *http.Request) (Found, error) {
	const longest = 1000
	typed := r.URL.Query().Get("q")
	if len(typed) > longest {
		return Found{}, badRequest("a search holds %d bytes at most", longest)
	}
	query := text.NewQuery(typed)
	if query.Empty() {
		return s.found(r, nil)
	}
	var matches []match
	err := s.walkEver(r.Context(), "", true, func(m match) {
		// A match in the name itself beats one that needs the directories above.
		if m.rank = query.Rank(text.Key(m.Path)); m.rank != text.NoMatch {
			m.rank = query.Rank(text.Key(path.Base(m.Path)))
			matches = append(matches, m)
		}
	})
	if err != nil {
		return Found{}, err
	}
	text.SortNaturally(matches, func(m *match) string { return m.Path })
	slices.SortStableFunc(matches, func(a, b match) int { return a.rank - b.rank })
	return s.found(r, matches)
}

func (s *reader) deleted(r *http.Request) (Found, error) {
	var matches []match
	dir := r.PathValue("path")
	_, inUnit := s.files.Use(path.Join(dir, "any"))
	err := s.walkEver(r.Context(), dir, false, func(m match) {
		if m.present {
			return
		}
		_, tracked := unit.Enclosing(m.Path)
		if use, _ := s.files.Use(m.Path); inUnit || !use.Owned && !tracked {
			matches = append(matches, m)
		}
	})
	if err != nil {
		return Found{}, err
	}
	// What one command deleted stays in order of name.
	text.SortNaturally(matches, func(m *match) string { return m.Path })
	slices.SortStableFunc(matches, func(a, b match) int { return cmp.Compare(b.Time/int64(time.Second), a.Time/int64(time.Second)) })
	return s.found(r, matches)
}

// walkEver visits what is under dir, present or deleted. It enters deleted
// directories only if asked to.
func (s *reader) walkEver(ctx context.Context, dir string, enterDeleted bool, visit func(match)) error {
	gone, err := s.files.History().Gone(ctx, dir)
	if err != nil {
		return err
	}
	var present []files.Entry
	if e, err := s.files.Stat(ctx, dir); err == nil && e.IsDir() {
		if present, err = s.files.List(ctx, dir); err != nil {
			return err
		}
	}
	entered := map[string]bool{} // A deleted directory still shows while it has ignored files.
	for i, e := range slices.Concat(present, gone) {
		m := match{Entry: e, present: i < len(present)}
		if visit(m); e.IsDir() && (m.present || enterDeleted) && !entered[e.Path] {
			entered[e.Path] = true
			// A directory may have been moved since it was listed.
			if err := s.walkEver(ctx, e.Path, enterDeleted, visit); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return ctx.Err()
}

func (s *reader) found(r *http.Request, matches []match) (Found, error) {
	from, err := strconv.Atoi(cmp.Or(r.URL.Query().Get("from"), "0"))
	if err != nil || from < 0 {
		return Found{}, badRequest("from must be a count of entries to skip")
	}
	found, log := Found{Total: len(matches), Entries: []Revision{}}, s.device.Log()
	matches = matches[min(from, len(matches)):]
	for _, m := range matches[:min(len(matches), FoundAtOnce)] {
		found.Entries = append(found.Entries, Revision{Entry: s.describeFully(m.Entry, log), Time: time.Unix(0, m.Time).UTC(), Current: m.present})
	}
	return found, nil
}

// describeFully adds to describe what would cost too much in a long listing.
func (s *reader) describeFully(e files.Entry, log *circle.Log) Entry {
	entry := describe(e, s.files.Presence(&e), log)
	entry.DeviceLabel = log.Label(e.Author)
	return entry
}
