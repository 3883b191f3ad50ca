package device

import "context"

// Writers are the programs whose writes have succeeded, but may be in no version yet.
type Writers interface {
	// RefuseWrites has further ones fail until resume is called.
	RefuseWrites() (resume func())
	// Flush saves those so far.
	Flush(context.Context) error
}

// SetWriters names those that Leave must stop.
func (o *Owner) SetWriters(w Writers) { o.writers.Store(&w) }

// A writeStop is one Leave's hold on the Writers. It begins late, so that a leave which cannot succeed fails no program.
type writeStop struct {
	o      *Owner
	resume func()
	// accept, unless nil, ends the refusal of all other changes too.
	accept func()
}

// tighten is for a leave that new changes have kept from catching up.
func (s *writeStop) tighten(ctx context.Context) error {
	err := s.begin(ctx)
	if s.accept == nil {
		s.accept = s.o.d.replica.RefuseChanges()
	}
	return err
}

func (s *writeStop) begin(ctx context.Context) error {
	w := s.o.writers.Load()
	if w == nil {
		return nil
	} else if s.resume == nil {
		s.resume = (*w).RefuseWrites()
	}
	if s.accept != nil { // What has succeeded must still be saved.
		s.accept()
		defer func() { s.accept = s.o.d.replica.RefuseChanges() }()
	}
	return (*w).Flush(ctx)
}

// end lets programs write again, unless the device has left.
func (s *writeStop) end() {
	if s.accept != nil {
		s.accept()
	}
	if d := s.o.d; s.resume != nil && d.Log().Live(d.id) {
		s.resume()
	}
}
