// Package replica is one device's copy of a circle. It wires together the packages
// that each own a piece of its state, and runs its half of each sync session:
//
//	circle   who the members are
//	causal   which headers are here, and which checkpoints
//	folder   what the headers amount to
//	shelf    the stored envelopes, and their wraps
//	store    the chunks, and what is durable
//	copies   who holds what
//	fetch    the content that is on its way
//
// It decides, and a shell acts. Clock, randomness and disk are passed in.
// Frames are pulled out with Session.Next and handed in with Session.Receive,
// and background work is asked for with Config.Wake and done by Do. So the
// simulator drives the same code as a real device.
//
// A save goes:
//
//	author.go   plan, seal, sign
//	archive.go  store it, admit it, show it
//	push.go     queue it for each peer, the quickest first
//	send.go     the gate out: wrap for today's members, at the last moment
//	receive.go  the peer's gate in: check the epoch, verify, and archive it there
//	wants.go    get any chunks that did not come along
//	commit.go   fsync, then add it to this device's report
//	report.go   the author hears that the peer has it
//	receipt.go  two members have said so: synced
//
// An eviction goes:
//
//	membership.go  write the log, end every flow, reset links with unsent data
//	session.go     tell the peers; a new flow starts once both ends agree
//	rewrap.go      rewrite each segment of an older epoch
//
// Content that is not here:
//
//	demand.go  a reader asks for chunks, ahead of all else
//	order.go   the rest is fetched: what has one copy, then the recent, history last
//	cache.go   with a limit on the cache, what is kept; pins.go has what the user wants
//	fence.go   a copy is dropped: stop vouching, then ask
//
// A start goes:
//
//	snapshot.go  open the index, and replay the segments written since
//	report.go    learn what each peer has
//	pull.go      ask one for the headers that are lacking; feed.go answers
//	catchup.go   until they are here, refuse the answers that could be wrong
//
// One mutex guards the state. Once Open has returned it is never held over an
// fsync, nor while the bodies of files are hashed or copied.
package replica
