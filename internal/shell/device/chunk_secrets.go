package device

// ChunkSecrets returns those of the circles that the home has been in, and the place of this circle's.
// A secret keeps its place.
func (d *Device) ChunkSecrets() (all [][32]byte, current int) { return d.keys.Load().ChunkSecrets() }
