package cli

// ForbidCoreDumps does nothing here: Go's runtime turns Windows's crash reports off.
func ForbidCoreDumps() {}
