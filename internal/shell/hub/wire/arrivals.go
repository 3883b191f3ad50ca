package wire

import (
	"context"

	"lockbox/internal/rules/circle"
)

// AskArrivals is the call of an admin, or of a member for its own circle. Arrivals answers it.
type AskArrivals struct {
	_      struct{} `cbor:",toarray"`
	Circle circle.ID
}

// Arrivals says when the hubs first held a circle's joins. A keeper also sends it just before Rescued.
type Arrivals struct {
	_     struct{} `cbor:",toarray"`
	Joins circle.Arrivals
}

// FetchArrivals makes that call. A hub before version 6 has noted none.
func FetchArrivals(ctx context.Context, hub *Caller, id circle.ID) (*Arrivals, error) {
	if hub.Before6() {
		return &Arrivals{}, nil
	}
	return Call[Arrivals](ctx, hub, &AskArrivals{Circle: id})
}
