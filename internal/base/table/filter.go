package table

// A filter is a Bloom filter whose probes for a key all fall in one cache line.
type filter []byte

const (
	bitsPerKey = 10
	probes     = 6
	lineBytes  = 64
)

func newFilter(keys int) filter { return make(filter, (keys*bitsPerKey/8/lineBytes+1)*lineBytes) }

// hashKey is FNV-1a with a final mix. It is part of the format.
func hashKey(key string) uint64 {
	h := uint64(14695981039346656037)
	for i := range len(key) {
		h = (h ^ uint64(key[i])) * 1099511628211
	}
	h = (h ^ h>>32) * 0x9e3779b97f4a7c15
	return h ^ h>>29
}

func (f filter) line(hash uint64) (line []byte, bits uint64) {
	return f[(hash>>32)*uint64(len(f)/lineBytes)>>32*lineBytes:], hash * 0xd6e8feb86659fd93 >> 10
}

func (f filter) add(hash uint64) {
	line, bits := f.line(hash)
	for range probes {
		line[bits>>3%lineBytes] |= 1 << (bits & 7)
		bits >>= 9
	}
}

func (f filter) mayHave(hash uint64) bool {
	line, bits := f.line(hash)
	for range probes {
		if line[bits>>3%lineBytes]&(1<<(bits&7)) == 0 {
			return false
		}
		bits >>= 9
	}
	return true
}
