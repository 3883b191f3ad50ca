package web

import (
	"context"
	"encoding/json"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/front/api"
)

const (
	// surveyWait bounds the look into a page's directories. It is below drawWait.
	surveyWait = 15 * time.Second
	// surveyAbsent is how many absent files end the search for one that is here.
	surveyAbsent = 2000
)

// A row is an entry of a directory. Here is "all", "some", "not-all" or "none" for
// a directory, by the files under it, and empty if that is not known.
type row struct {
	api.Entry
	Here string
}

// survey fills in Here.
func (u ui) survey(ctx context.Context, status api.Status, rows []row) {
	ctx, cancel := context.WithTimeout(ctx, surveyWait)
	defer cancel()
	var looks errgroup.Group
	looks.SetLimit(4)
	for i := range rows {
		switch r := &rows[i]; {
		case r.Type != "dir" || status.State != "member":
		case status.Absent == 0 && status.Incoming == 0:
			r.Here = "all"
		default:
			looks.Go(func() error { r.Here = u.presence(ctx, r.ExactPath()); return nil })
		}
	}
	_ = looks.Wait() // None fails.
}

// presence reads no more of a tree than its answer needs.
func (u ui) presence(ctx context.Context, dir string) string {
	listing, err := u.client.ListJSON(ctx, dir, true)
	if err != nil {
		return ""
	}
	defer listing.Close()
	entries, here, absent := json.NewDecoder(listing), 0, 0
	for _, err = entries.Token(); err == nil && entries.More(); {
		var e struct {
			Type  string
			Local bool
		}
		if err = entries.Decode(&e); err != nil || e.Type != "file" {
			continue
		} else if e.Local {
			here++
		} else {
			absent++
		}
		if here > 0 && absent > 0 {
			return "some"
		} else if absent > surveyAbsent {
			return "not-all"
		}
	}
	if _, cut := entries.Token(); err != nil || cut != nil {
		return ""
	} else if absent > 0 {
		return "none"
	}
	return "all"
}
