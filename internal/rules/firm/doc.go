// Package firm decides when a version takes effect, and when it retires those that it
// replaces. It is told facts about headers and content, and returns decisions. It does no
// I/O, and knows nothing of names.
//
// A version is pending from its admission until it is settled. It passes two stages:
//
//   - It takes effect, and so hides what it replaces, once its content is here or synced.
//   - It settles, and so retires what it replaces for good, once its content is synced.
//     It is then firm. A version with no content, such as a deletion, needs none for either.
//
// Neither happens until all that the version needs has passed that stage too. A need may
// be a save whose content nobody sends any more, because a later one has replaced it. So
// versions pass a stage as a group: the largest in which each has its content or is
// replaced by another of the group, and needs and replaces nothing that is still to pass.
//
// Only the first stage is ever taken back, when content that was not synced is lost here.
// A power cut can take it back too, and Unsteady says of which versions.
// A mark from an inventory counts for the first stage alone: see believe.go.
// Nobody gives up a save. One that is lost stays pending, and hides nothing.
//
// journal/firm.md has the reasons, and test/model checks the rules in every order of steps.
package firm
