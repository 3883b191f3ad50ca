package cli

import (
	"io"
	"os"
	"strings"

	"lockbox/internal/front/checkout"
	"lockbox/internal/rules/order"
)

// A putPart is a local path and its path in the folder.
type putPart struct{ local, target string }

// withDatabase returns what a put of local must save, in order. That is more than local if it is
// a SQLite database with a log beside it, or the write-ahead log of one.
func withDatabase(local, target string) []putPart {
	named := putPart{local, target}
	db := named
	if strings.HasSuffix(local, order.LogSuffix) && strings.HasSuffix(target, order.LogSuffix) {
		db = putPart{strings.TrimSuffix(local, order.LogSuffix), strings.TrimSuffix(target, order.LogSuffix)}
	}
	if !isDatabase(db.local) {
		return []putPart{named}
	}
	parts := []putPart{db}
	for _, suffix := range [...]string{order.LogSuffix, "-journal"} {
		if log := (putPart{checkoutName(db.local) + suffix, db.target + suffix}); log.target == target {
			parts = append(parts, named)
		} else if hasBytes(log.local) {
			parts = append(parts, log)
		}
	}
	return parts
}

func hasBytes(local string) bool {
	info, err := os.Stat(local)
	return err == nil && info.Mode().IsRegular() && info.Size() > 0
}

func isDatabase(local string) bool {
	if !hasBytes(local) {
		return false
	}
	f, err := os.Open(local)
	if err != nil {
		return false
	}
	defer f.Close()
	start := make([]byte, len(checkout.SQLiteMagic))
	_, err = io.ReadFull(f, start)
	return err == nil && string(start) == checkout.SQLiteMagic
}
