package chunks

import "lockbox/internal/rules/content"

// A Framing appends the chunk that fill appends, with whatever a frame has around it. If fill fails it appends nothing.
type Framing func(frame []byte, fill func([]byte) ([]byte, error)) ([]byte, error)

// Read appends chunks to a frame for as long as that is shorter than end.
// A chunk that cannot be read is left out, so whoever needs it has to ask again.
func (s *Stock) Read(frame []byte, ids []content.ChunkID, end int, framing Framing) []byte {
	for ; len(ids) > 0 && len(frame) < end; ids = ids[1:] {
		frame, _ = framing(frame, func(b []byte) ([]byte, error) { return s.Append(b, ids[0]) })
	}
	return frame
}
