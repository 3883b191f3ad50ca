package cli

import (
	"slices"
	"strings"

	"lockbox/internal/front/transfer"
	"lockbox/internal/rules/sqlite"
)

// A putPart is a local path, what is there, and its path in the folder.
type putPart struct {
	local, target string
	tree          transfer.Tree
}

// withDatabase returns what a put of named must save, in order. That is more than it if it is
// a SQLite database with a log beside it, or the write-ahead log of one.
func withDatabase(named putPart) (parts []putPart) {
	local, target := named.local, named.target
	if strings.HasSuffix(local, sqlite.WAL) && strings.HasSuffix(target, sqlite.WAL) {
		local, target = strings.TrimSuffix(local, sqlite.WAL), strings.TrimSuffix(target, sqlite.WAL)
	}
	if isStream(local) || !transfer.IsDatabase(local) {
		return []putPart{named}
	}
	local = checkoutName(local)
	for _, it := range transfer.ScanDatabase(local, "") {
		part := putPart{local + it.Path, target + it.Path, func(yield func(*transfer.Item, error) bool) { yield(it, nil) }}
		if it.Path = "."; it.Size > 0 || it.Err != nil || part.target == named.target {
			parts = append(parts, part)
		}
	}
	if !slices.ContainsFunc(parts, func(p putPart) bool { return p.target == named.target }) {
		parts = append(parts, named) // It is missing, or a link.
	}
	return parts
}
