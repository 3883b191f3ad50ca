package attic

import (
	"crypto/hpke"
	"io/fs"
	"syscall"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/storage/root"
	"lockbox/internal/storage/shelf"
	"lockbox/internal/storage/store"
)

// Segments are an earlier tenure's, in today's format, for a replica to replay.
type Segments struct {
	Circle circle.ID
	// Self is the device's id in that tenure, or zero if it wrote nothing.
	Self circle.DeviceID
	// Borrowed has the versions that were made here without all their content.
	Borrowed causal.Set
	Record   root.Record

	disk  disk.FS
	kem   []hpke.PrivateKey
	names []string
	// counts has how many envelopes each was found to have.
	counts []int
	marks  causal.Set
	// headless has the versions that were durable, and of which no header is left.
	headless causal.Set
}

// Segments looks through an index directory.
func (h Home) Segments(dir string) (*Segments, error) {
	s := &Segments{disk: h.Disk, kem: h.KEM}
	var found causal.Set
	err := store.EachSegment(h.Disk, dir, func(name string, data []byte) error {
		c, err := shelf.Parse(0, data)
		if err != nil {
			return err
		} else if c.Table == nil {
			s.headless.AddAll(c.Marks)
			return nil
		}
		s.Circle, s.names, s.counts = c.Table.Circle, append(s.names, name), append(s.counts, len(c.Items))
		for _, it := range c.Items {
			if found.Add(it.Header.Dot); it.Received {
				continue
			} else if s.Self = it.Header.Author; it.Borrowed {
				s.Borrowed.Add(it.Header.Dot)
			}
		}
		s.marks.AddAll(c.Marks)
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.Record, err = root.Read(h.Disk, dir)
	s.headless = s.headless.Union(s.marks).Union(s.Record.Lost()).Minus(found)
	return s, err
}

// Numbers is as for a shelf.
func (s *Segments) Numbers(from uint32) (nums []uint32) {
	for num := max(from, 1); int(num) <= len(s.names); num++ {
		nums = append(nums, num)
	}
	return nums
}

// Contents is as for a shelf.
func (s *Segments) Contents(num uint32) (*shelf.Contents, error) {
	name := s.names[num-1]
	data, err := disk.Salvage(s.disk, name)
	if err != nil {
		return nil, err
	}
	c, err := shelf.Parse(num, data, s.kem...)
	if err != nil {
		return nil, err
	} else if len(c.Items) < s.counts[num-1] {
		return nil, &fs.PathError{Op: "read", Path: name, Err: syscall.EIO} // It could be read a moment ago.
	}
	c.Unwrap()
	return c, nil
}

// Folder starts the description of what they came to. dead has what its checkpoints have replaced.
func (s *Segments) Folder(dead causal.Set) *Folder {
	return &Folder{Circle: s.Circle, Marks: s.marks, lost: s.headless.Minus(dead)}
}
