package mount

import (
	"time"

	"lockbox/internal/rules/sqlite"
	"lockbox/internal/shell/files"
)

// retries holds the threads that were just told ESTALE, on which the kernel looks
// the name up again and repeats the call. It does so only once, so the version
// that the second lookup finds is kept for the open that follows.
type retries map[uint32]retry

type retry struct {
	since time.Time
	found *files.File
	at    spot // the name that it has found
	// missed is the name, if its last lookup found nothing. That may have ended the
	// call, or the kernel may look once more before it creates the file.
	missed spot
	// walked is when it last looked up a name. astray says that one on its way had been taken from its directory by then.
	walked time.Time
	astray bool
	// ino is the number that it is to be shown once: see promiseNumber.
	ino uint64
}

// retryTime is how long a thread on a busy machine may take to come back.
const retryTime = 30 * time.Second

// begin reports whether the thread may be told ESTALE.
func (rs retries) begin(thread uint32) bool {
	for other, r := range rs {
		if time.Since(r.since) > retryTime {
			rs.end(other)
		}
	}
	r, again := rs[thread]
	again = again && r.missed == spot{}
	if !again {
		rs[thread] = retry{since: time.Now(), walked: time.Now()}
	}
	return !again
}

// promiseNumber is called when an open for reading may have fetched the very edit that has it repeated. Its program
// may check that it has opened the file that it has just looked at, as cp does. It takes the lock.
func (t *table) promiseNumber(in Call) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if r, ok := t.retries[in.Pid]; ok && t.nodes[in.Node] != nil {
		r.ino = t.nodes[in.Node].ino
		t.retries[in.Pid] = r
	}
}

// keepPromise is called when the thread has found n. SQLite tells its locks apart by the number, and so gets the true one.
func (r retry) keepPromise(thread uint32, n *node) {
	if r.ino == 0 || r.found == nil || !r.found.Local && sqlite.MayBeDatabase(r.found.Size()) {
		return
	} else if is, err := sqlite.IsDatabase(r.found); !is && err == nil {
		n.loan = &loan{ino: r.ino, thread: thread, since: time.Now(), opening: true}
	}
}

func (rs retries) end(thread uint32) {
	closeSource(rs[thread].found)
	delete(rs, thread)
}

// take ends a retry, and returns n's bytes if its lookup kept them.
func (rs retries) take(thread uint32, n *node) *files.File {
	if found := rs[thread].found; found != nil && n.is(&found.Entry) {
		delete(rs, thread)
		return found
	}
	rs.end(thread)
	return nil
}
