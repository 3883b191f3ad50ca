// Package replica is one device's copy of a circle: its membership log, its
// store, the folder that they describe, and its half of each sync session.
//
// It decides, and a shell acts. Clock, randomness and disk are passed in.
// Frames are pulled out with Session.Next and handed in with Session.Receive,
// and background work is asked for with Config.Wake and done by Do. So the
// simulator drives the same code as a real device.
//
// A save goes:
//
//	change.go   plan, seal, sign, append, show
//	push.go     queue it for each peer, the quickest first
//	send.go     the gate out: wrap for today's members, at the last moment
//	receive.go  the peer's gate in: check the epoch, verify, rewrap, append
//	fetch.go    get any chunks that did not come along, by way of request.go
//	commit.go   fsync, then tell every peer
//	want.go     the author hears that the peer has it
//	receipt.go  two members have said so: synced (barrier.go, for a whole folder)
//
// An eviction goes:
//
//	membership.go  write the log, end every flow, reset links with unsent data
//	session.go     tell the peers; a new flow starts once both ends agree
//	rewrap.go      rewrite each segment of an older epoch
//
// A start goes:
//
//	load.go       read the store
//	reconcile.go  find what each peer has that this device lacks
//	catchup.go    decide when nothing more is lacking
//	doubt.go      until then, refuse the answers that could be wrong
//
// What is kept is in catalog.go (versions, in memory), journal.go and wraps.go
// (their envelopes, on disk) and logfile.go (the log).
//
// One mutex guards the state. Once Open has returned it is never held over an
// fsync, nor while the bodies of files are hashed or copied.
package replica
