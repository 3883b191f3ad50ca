package disk

// Windows cannot sync a directory. NTFS logs changes to names in order.
func syncDir(string) error { return nil }
