package replica

import (
	"errors"
	"fmt"

	"lockbox/internal/circle"
	"lockbox/internal/content"
	"lockbox/internal/envelope"
	"lockbox/internal/folder"
	"lockbox/internal/store"
)

// opened is an envelope together with its content key.
type opened struct {
	entry    *entry
	envelope envelope.Envelope
	key      content.Key
}

// storeEnvelopes wraps envelopes for today's members and appends them. Unless
// it fails, each entry then has its new loc.
func (r *Replica) storeEnvelopes(list []opened) error {
	w, err := r.journal.wrapperFor(r.log, r.cfg.Sign)
	if err != nil {
		return err
	}
	var records []byte
	ends := make([]uint32, len(list))
	deletions := true
	for i, o := range list {
		e, err := r.wrap(w, o, EnvelopeStored, r.self)
		if err != nil {
			return err
		}
		if records == nil {
			records = make([]byte, 0, len(list)*(len(e.Header)+len(e.Proof)+len(e.Body)+len(e.Wraps)+48))
		}
		records = store.AppendRecord(records, store.KindEnvelope, e.Append)
		ends[i] = uint32(len(records))
		deletions = deletions && o.entry.deletion()
	}
	var s *segment
	var base uint32
	write := func() (err error) {
		s, base, err = r.journal.append(w, records)
		return err
	}
	if deletions {
		err = r.store.Reserve.ForDeletion(write)
	} else if err = r.store.Reserve.Check(); err == nil {
		err = write()
	}
	if err != nil {
		r.diskError(err)
		return err
	}
	start := uint32(0)
	for i, o := range list {
		r.journal.discard(o.entry)
		s.place(o.entry, base+start, ends[i]-start)
		start = ends[i]
	}
	r.noteGrowth()
	return nil
}

// wrap replaces o's wraps with w's, and reports the result to the tap.
func (r *Replica) wrap(w *envelope.Wrapper, o opened, event EventKind, peer circle.DeviceID) (e envelope.Envelope, err error) {
	if e = o.envelope; !e.IsStub() {
		if e.Wraps, err = w.Wrap(o.entry.ID, o.key, r.cfg.Rand); err == nil {
			r.tapEnvelope(event, peer, o.entry.ID, e, &w.Table)
		}
	}
	return e, err
}

// read returns e's stored envelope and key. A stub has no key.
func (j *journal) read(e *entry) (opened, error) {
	s := j.segment(e.loc.File)
	if s == nil {
		return opened{}, store.ErrDamaged
	}
	payload, err := j.index.Read(e.loc)
	if err != nil {
		return opened{}, err
	}
	return s.open(e, e.Kind == folder.Stub, payload)
}

func (s *segment) open(e *entry, stub bool, payload []byte) (o opened, err error) {
	o.entry = e
	if o.envelope, err = envelope.Parse(payload); err == nil && stub {
		o.envelope = o.envelope.Stub()
	} else if err == nil {
		o.key, err = s.opener.Unwrap(e.ID, o.envelope.Wraps)
	}
	if err != nil {
		return opened{}, fmt.Errorf("%w: %w", store.ErrDamaged, err)
	}
	return o, nil
}

// openEnvelope fills e's version from an encoded envelope.
func openEnvelope(id circle.ID, encoded []byte, opener *envelope.Opener, e *entry) (o opened, err error) {
	o.entry = e
	if o.envelope, err = envelope.Parse(encoded); err != nil {
		return o, err
	}
	if err = o.envelope.ReadHeader(id, &e.Header); err != nil {
		return o, err
	}
	if o.envelope.IsStub() {
		o.envelope = o.envelope.Stub()
		return o, nil
	}
	if opener == nil {
		return o, errors.New("an envelope has no wrap table")
	}
	if o.key, err = opener.Unwrap(e.ID, o.envelope.Wraps); err != nil {
		return o, err
	}
	if err = o.envelope.Open(o.key, &e.Meta); err == nil && e.Kind == folder.Stub {
		err = errors.New("a version has no kind")
	}
	return o, err
}
