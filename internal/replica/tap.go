package replica

import (
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/folder"
)

// EventKind says what an Event reports.
type EventKind uint8

// The kinds of event.
const (
	// EpochSeen reports the Log at start, and each later one once it is seen.
	EpochSeen EventKind = 1 + iota
	// EnvelopeSent reports an envelope put in a frame for Peer.
	EnvelopeSent
	// EnvelopeAccepted reports an envelope from Peer that passed the gate in.
	EnvelopeAccepted
	// EnvelopeStored reports an envelope written to disk, first or anew.
	EnvelopeStored
	// PushRefused reports envelopes from Peer that named another Epoch.
	PushRefused
	// VersionShown reports a version taking its place in the folder.
	VersionShown
	// ContentHeld reports that all of a version's content is on this disk, if not durably.
	ContentHeld
	// CheckpointAdopted reports the checkpoint with the given ID, and the Dots that it covers.
	CheckpointAdopted
	// ContentDropped reports that a cache has let go of a version's content.
	ContentDropped
	// HeaderEntered reports a version that is new to the folder, whatever becomes of it.
	HeaderEntered
	// FlowStarted reports that file data may now pass to Peer.
	FlowStarted
	// VersionSent reports a version, or its header alone, put in a frame for Peer.
	VersionSent
	// LongHold reports that one hold of the lock has read or written many Rows of the index.
	LongHold
	// VersionDeposited reports a version, or its header alone, sealed in a parcel for the members of Epoch.
	VersionDeposited
	// Marked reports that some Dots are taken to have been synced, and on what Ground.
	Marked
)

// Event is one step that bears on a promise. Its pointers and slices are valid
// only during the call. Events may come from several goroutines at once.
type Event struct {
	Kind  EventKind
	Epoch circle.Epoch
	Log   *circle.Log
	Peer  circle.DeviceID
	ID    folder.VersionID
	// Version is set for the kinds that are about one.
	Version *folder.Version
	// Envelope holds the very bytes, and Table the one that its wraps are under.
	Envelope envelope.Envelope
	Table    *envelope.Table
	Rows     int
	Dots     causal.Set
	Ground   Ground
}
