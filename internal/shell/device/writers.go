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
}

func (s *writeStop) begin(ctx context.Context) error {
	w := s.o.writers.Load()
	if w == nil {
		return nil
	} else if s.resume == nil {
		s.resume = (*w).RefuseWrites()
	}
	return (*w).Flush(ctx)
}

// end lets programs write again, unless the device has left.
func (s *writeStop) end() {
	if d := s.o.d; s.resume != nil && d.Log().Live(d.id) {
		s.resume()
	}
}
