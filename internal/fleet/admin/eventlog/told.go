package eventlog

// The ids of the events that have been told. A key starts with the event's time, so new keys
// lie on few pages, and the oldest are the first.

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"

	"lockbox/internal/rules/event"
)

// skew is how far apart two keepers may date one unlock.
const skew = int64(10 * time.Minute / time.Second)

// shelve returns an event's bucket and key, and then any other keys that another hub's word of it may have had.
func shelve(e *event.Event) (bucket string, keys [][]byte) {
	at := func(time int64) []byte { return append(key(uint64(max(time, 0))), e.ID[:]...) }
	switch e.Source {
	case event.FromRegister: // Several notices may imply it.
		return "notices", [][]byte{e.ID[:]}
	case event.FromLog:
		return "records", [][]byte{at(e.Time)}
	}
	return "others", [][]byte{at(e.Time / skew), at(e.Time/skew - 1), at(e.Time/skew + 1)}
}

// untold returns those of some entries whose ids are new, and remembers them. Records have room of
// their own, since each hub that comes to hold one tells of it. Notices' ids are as many as the register has.
func (t *txn) untold(entries []*Entry, keep uint64) (news []*Entry, err error) {
	buckets := map[string]*bolt.Bucket{"notices": t.bucket("notices"), "records": t.bucket("records"), "others": t.bucket("others")}
	seen, added := map[string]bool{}, map[string][][]byte{}
	for _, e := range entries {
		name, keys := shelve(&e.Event)
		if !slices.ContainsFunc(keys, func(k []byte) bool { return seen[string(k)] || buckets[name].Get(k) != nil }) {
			seen[string(keys[0])], added[name], news = true, append(added[name], keys[0]), append(news, e)
		}
	}
	err = cmp.Or(trim(buckets["records"], 2*keep), trim(buckets["others"], keep))
	for name, keys := range added {
		slices.SortFunc(keys, bytes.Compare) // A page splits only at the commit, so any other order is quadratic.
		for _, k := range keys {
			err = cmp.Or(err, put(buckets[name], k, []byte{1}))
		}
	}
	return news, err
}
