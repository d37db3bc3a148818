//go:build !linux || race

package main

// enableHugePages does nothing here. The race detector would take a second to prepare the unused heap.
func enableHugePages(int) {}
