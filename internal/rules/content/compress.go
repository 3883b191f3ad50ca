package content

import (
	"fmt"

	"github.com/klauspost/compress/zstd"

	"lockbox/internal/base/pool"
)

// minCompressed is the size below which a frame's own overhead eats the gain.
const minCompressed = 128

var errBadFrame = fmt.Errorf("%w: a chunk does not decompress to its size", ErrMalformed)

// Each has hundreds of kilobytes of tables, which an idle process must not keep.
var (
	encoders pool.Pool[struct{ *zstd.Encoder }]
	decoders pool.Pool[struct{ *zstd.Decoder }]
)

// compress writes plain's frame to dst, which is longer than plain by a
// kilobyte or more, and returns its size. It returns 0 if that would not pay.
func compress(dst, plain []byte) int {
	if len(plain) < minCompressed || looksRandom(plain) {
		return 0
	}
	e := encoders.Get()
	defer encoders.Put(e)
	if e.Encoder == nil {
		// The window comes first, or the level would halve the block's size.
		e.Encoder, _ = zstd.NewWriter(nil, // the options are valid
			zstd.WithWindowSize(len(chunkBuffer{})), zstd.WithEncoderLevel(zstd.SpeedFastest),
			zstd.WithAllLitEntropyCompression(true), zstd.WithSingleSegment(true), zstd.WithEncoderCRC(false),
			zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true))
	}
	frame := e.EncodeAll(plain, dst[:0])
	if padded(len(frame)) >= padded(len(plain)) || !isOneBlock(frame, len(plain)) {
		return 0
	}
	return copy(dst, frame)
}

// looksRandom reports whether bytes from all over p are spread as evenly as
// those of compressed or encrypted data. It spares most of that an attempt.
func looksRandom(p []byte) bool {
	const places = 16
	var seen [256]uint16
	pairs, step := 0, len(p)/places // pairs of equal bytes
	width := min(max(step/16, minCompressed/places), 32)
	for i := range places {
		for _, b := range p[i*step:][:width] {
			pairs += int(seen[b])
			seen[b]++
		}
	}
	n := places * width
	expected := n * (n - 1) / 2 / len(seen)
	return pairs < expected+n/4 // over five standard deviations
}

// isOneBlock reports whether frame is a single block that claims size bytes.
// Each block has tables to build, so thousands would make a chunk slow to read.
func isOneBlock(frame []byte, size int) bool {
	var h zstd.Header
	const blockHeader = 3
	return h.Decode(frame) == nil && h.SingleSegment && h.FrameContentSize == uint64(size) &&
		h.FirstBlock.OK && h.FirstBlock.Last && h.HeaderSize+blockHeader+h.FirstBlock.CompressedSize == len(frame)
}

// decompress expands an untrusted frame into buf, and never beyond it.
func decompress(buf *chunkBuffer, frame []byte, size int) ([]byte, error) {
	if !isOneBlock(frame, size) {
		return nil, errBadFrame
	}
	d := decoders.Get()
	defer decoders.Put(d)
	if d.Decoder == nil {
		d.Decoder, _ = zstd.NewReader(nil, // the options are valid
			zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(uint64(len(buf))), zstd.WithDecodeAllCapLimit(true))
	}
	plain, err := d.DecodeAll(frame, buf[:0])
	if err != nil {
		return nil, errBadFrame
	}
	return plain, nil
}
