package mount

import "testing"

func FuzzHasMapping(f *testing.F) {
	const line = "7f0000000000-7f0000001000 r--s 00000000 00:2f 4294967298 /mnt/a file\n"
	f.Add(line)
	f.Fuzz(func(t *testing.T, maps string) {
		if !hasMapping(maps+"\n"+line, 1<<32+2) || hasMapping(maps+"\n"+line, 7) != hasMapping(maps, 7) {
			t.Fatalf("maps %q change the result for the next line", maps)
		}
	})
}
