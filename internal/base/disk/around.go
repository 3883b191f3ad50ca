package disk

// Page is a multiple of what any disk needs for writes that pass the cache by.
const Page = 4096

// WriteAround is WriteAt for bytes that will not be read soon. Where it can, it sends them straight to the
// disk and waits for that, which spares the kernel a copy and the memory for it. It can only if the
// offset, the length and the address are multiples of Page. They are no more durable than WriteAt's.
func WriteAround(f File, b []byte, off int64) error {
	if direct, ok := f.(interface{ writeDirect([]byte, int64) error }); ok && direct.writeDirect(b, off) == nil {
		return nil
	}
	_, err := f.WriteAt(b, off) // It reports any failure that is not the direct way's own.
	return err
}
