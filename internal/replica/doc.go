// Package replica is one device's copy of a circle. It wires together the packages
// that each own a piece of its state, and runs its half of each sync session.
// docs/architecture.md says which package answers which question. Code here gathers
// the values that one needs, and acts on its answer.
//
// It decides, and a shell acts. Clock, randomness and disk are passed in.
// Frames are pulled out with Session.Next and handed in with Session.Receive,
// and background work is asked for with Config.Wake and done by Do. So the
// simulator drives the same code as a real device.
//
// docs/architecture.md defines the terms, such as version, dot, report and flow.
// Comments here use a few more:
//
//	admit     add a header to the log, after all those that it names
//	shown     in effect, so that users see it; package folder has the other states
//	durable   on this disk after an fsync
//	vouch     have a version's content in this device's report
//	stranded  here, but impossible to pass on, as on a chain that has forked
//	restate   write a stranded version again, as an echo on a new chain
//	attic     the index of an earlier tenure, whose files are yet to be brought back
//	filled    said of a store that is not known to be empty, erased or old
//	doomed    removed by a checkpoint, and shown until what that lists in its place has come
//	partial   said of a device that has a checkpoint, but not yet all that it lists
//	staged    brought by a checkpoint that dooms something, and waiting until all the rest has come
//
// A save goes:
//
//	lease.go    the writer stores its chunks; stream.go and ahead.go send a large file's meanwhile
//	author.go   plan, seal, sign; whole.go fetches what it builds on, and follow.go orders it
//	archive.go  admit it, append it to a segment, show it
//	sender.go   queue it in package uplink, which chooses what leaves next, and for whom
//	outbox.go   put the headers that it needs before it
//	send.go     the gate out: wrap for today's members, at the last moment
//	receive.go  the peer's gate in: check the epoch, verify, and archive it there
//	relay.go    pass it on to the next member
//	wants.go    get any chunks that did not come along
//	commit.go   on each device: fsync, then add it to that device's report
//	report.go   the author hears that the peer has it
//	marks.go    it is firm; firm.go has it retire what it replaces
//	synced.go   two members' reports have it: synced; receipt.go waits for that
//
// With no member in reach, it goes by way of a depot, as package deposit decides:
//
//	depot_session.go  the frames, and the check that both gates make
//	depot_plan.go     what the members that are away lack, and who deposits it
//	depot_send.go     chunks, and then the gate out: a parcel with slips for today's members
//	depot_level.go    it is deposited, if it passes in depot_standin.go
//	depot_collect.go  a member wakes; its gate in admits the headers, and wants.go fetches the rest
//	depot_note.go     that member leaves its report, and releases the parcel
//	depot_hear.go     the author wakes, and reads the report: synced
//	depot_left.go     or the author has been removed, and its parcels wait for the user
//
// For a rescue, as package inventory decides:
//
//	depot_inventory.go       the device keeps its names in the depot, and depot_inventory_keep.go some content
//	depot_inventory_take.go  a new machine takes them
//	believe.go               their marks count there, until it knows better
//
// An eviction goes:
//
//	membership.go  write the log, end every flow, reset links with unsent wraps
//	session.go     tell the peers; a new flow starts once both ends agree
//	report.go      the evicted device's copies no longer count; wants.go replaces them
//	rewrap.go      rewrite each segment of an older epoch, then tell the peers
//
// Content that is not here:
//
//	demand.go  a reader asks for chunks, ahead of all else
//	order.go   the rest is fetched: what has one copy, then the recent, history last
//	earlier.go the last whole version, until its successor has come
//	cache.go   with a limit on the cache, what is fetched; pins.go waits for what is pinned
//	trim.go    what goes when the cache is over its size
//	drop.go    drop a copy: stop vouching for it, then ask two peers for theirs
//
// A start goes:
//
//	record.go    read what the store has had, and was still asking
//	snapshot.go  open the index, and replay the segments written since; format2.go converts an old one
//	report.go    learn what each peer has
//	pull.go      ask one for the headers that are lacking; answer.go answers
//	catchup.go   tell package catchup; doubt.go refuses the answers that could be wrong
//
// In the background, as jobs.go lists:
//
//	upkeep.go      keep up the reserve, and run the next
//	history.go     let old versions go; collect.go frees their chunks
//	checkpoint.go  agree with a peer which headers can be forgotten; install.go gives it effect
//	reconcile.go   the versions that no user asks for; restate.go repeats what is stranded
//	lost.go        stop waiting for what nobody has
//	attic.go       bring back the files of an earlier tenure; migrate.go those of format 1
//	attic_read.go  replay that tenure; attic_copy.go has package rejoin choose what to save
//
// One mutex guards the state. Once Open has returned it is never held over an
// fsync, nor while the bodies of files are hashed or copied, nor for more than
// MaxHoldRows of the index: see holds.go.
package replica
