// Package history records what clients call and get back, and checks that the record of each file is
// linearizable, sizes included, and likewise that of each group of directory entries. It sees only calls
// and their results, and shares no logic with the product.
//
// Every file or group starts empty, and every mutation of it must be recorded. A call is logged before it is
// made, so the log of a killed process shows its last mutation with an unknown outcome.
//
// # Cost
//
// The search is Porcupine's, over the model in model.go. Appends, reads and stats report the size that
// they saw, so hundreds may overlap. Writes and truncates report nothing, and the search is exponential
// in the number that overlap: keep it to about six per file, and likewise the unknown outcomes. Memory
// is quadratic in the operations of one file, so move to a new file after some thousands. Random
// payloads of at least 8 bytes make the check faster and more sensitive.
package history
