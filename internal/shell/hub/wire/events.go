package wire

import (
	"lockbox/internal/rules/event"
	"lockbox/internal/rules/org"
)

// MaxEvents is the most in one answer.
const MaxEvents = 2048

// ReadEvents asks a hub for its record. Events answers it.
type ReadEvents struct {
	_     struct{} `cbor:",toarray"`
	After []byte   // a place that this hub has given, or none for the start
	Limit int
}

// Events is part of a hub's record. It is the end if it has fewer than were asked for.
type Events struct {
	_        struct{} `cbor:",toarray"`
	Events   []Placed
	Restart  bool         // the record lacks that place, so these are from its start
	Register org.NoticeID // the digest of the hub's
}

// Placed is an event, and the place just after it.
type Placed struct {
	_     struct{} `cbor:",toarray"`
	Place []byte
	Event event.Event
}

// Acts has a hub record an admin's own word. Done answers it once that is durable.
type Acts struct {
	_    struct{} `cbor:",toarray"`
	Acts []event.Event
}
