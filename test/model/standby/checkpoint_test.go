//go:build !race

package standby

// trips is the world of inventories with checkpoints, in which two devices may be lost together.
var trips = world{name: "trips", most: 20, play: playInventories, verbs: []string{
	"save", "save", "save", "save", "sit", "meet", "invite", "invite", "checkpoint", "checkpoint", "checkpoint", "trip", "trip", "wait", "steal", "rescue",
}}

// A checkpoint is all of those that a device has. What it calls dead never shows again, and nothing takes back what it vouches for.
type checkpoint struct{ vouched, dead set }

// sign has two devices that have just met make one, or a device that is alone. Neither may still lean on an inventory.
func (w *inventoryWorld) sign(a, b *device) {
	leans := func(d *device) bool { return w.current(d)&^w.whole(d.holdings) != 0 || d.installed != d.checkpoint }
	if a == b && len(w.members()) > 1 || leans(a) || leans(b) {
		return
	}
	w.tell("%s and %s sign a checkpoint", a.name, b.name)
	firm := a.headers & a.firm
	a.add(holdings{checkpoint: checkpoint{firm &^ w.replaced(firm), w.replaced(firm)}})
	a.installed, b.installed, b.checkpoint = a.checkpoint, a.checkpoint, a.checkpoint
}

// trip has two devices sync a save, sign a checkpoint, and be lost.
func (w *inventoryWorld) trip(a, b *device, s step) {
	w.write(a, s.c%3, nth([]int{small, huge, huge}, s.c/3), false)
	w.meet(a, b)
	w.tell("%s saves file %d, and meets %s", a.name, s.c%3, b.name)
	w.sign(a, b)
	w.tend(a, false)
	w.now++
	a.stolen, b.stolen = w.now, w.now
	w.tell("both are lost")
}

// hearCheckpoint has a device ask every member about what is new in one.
func (w *inventoryWorld) hearCheckpoint(d *device, k checkpoint) {
	if k.vouched&^d.vouched != 0 && d.installed == d.checkpoint {
		d.unasked = those(w.members(), func(other *device) bool { return other != d })
	}
}

// unproven returns what a device's checkpoint vouches for, and the device cannot open.
func (w *inventoryWorld) unproven(d *device) set {
	whole := w.whole(d.holdings)
	return d.vouched &^ d.dead &^ whole &^ w.replaced(whole)
}

// doWithout is called once every member has answered. Each lost file goes back to its last whole version by a new one, or is deleted.
func (w *inventoryWorld) doWithout(d *device) {
	d.installed = d.checkpoint
	for lost := range w.unproven(d).each {
		if w.broken == "a-checkpoint-is-never-taken-back" || len(w.versions) == 64 {
			return
		}
		v := version{file: w.versions[lost].file, replaces: one(lost) | w.versions[lost].replaces}
		for old := range (v.replaces & w.whole(d.holdings)).each {
			v.chunks = w.versions[old].chunks
		}
		d.add(holdings{headers: one(len(w.versions))})
		w.versions = append(w.versions, v)
	}
}

// checkUnharmed requires that no device but a rescued one ever hides a file that it has whole behind a version that it lacks.
func (w *inventoryWorld) checkUnharmed() {
	for _, d := range those(w.inHand(), func(d *device) bool { return !d.rescued }) {
		whole := w.whole(d.holdings)
		if hidden := w.replaced(w.current(d)&d.vouched&^whole) & whole &^ w.replaced(whole); w.sizeOf(hidden) > 0 {
			w.fail("11", "a rescue has taken from %s a file that it had whole", d.name)
		}
	}
}
