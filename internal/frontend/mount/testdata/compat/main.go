// Command compat makes one write as a 32-bit program, on descriptor 3, and does not retry it. Its
// arguments are the call, the byte count and the offset. The data is a repeated 'a'.
package main

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

const descriptor = 3

func main() {
	size, _ := strconv.Atoi(os.Args[2])
	offset, _ := strconv.ParseInt(os.Args[3], 10, 64)
	data := make([]byte, size)
	for index := range data {
		data[index] = 'a'
	}
	buffers := [][]byte{data[:size/2], data[size/2:]}
	byteCount, err := map[string]func() (int, error){
		"write":      func() (int, error) { return unix.Write(descriptor, data) },
		"writev":     func() (int, error) { return unix.Writev(descriptor, buffers) },
		"pwrite":     func() (int, error) { return unix.Pwrite(descriptor, data, offset) },
		"pwritev":    func() (int, error) { return unix.Pwritev(descriptor, buffers, offset) },
		"pwritev2":   func() (int, error) { return unix.Pwritev2(descriptor, buffers, -1, 0) },
		"RWF_APPEND": func() (int, error) { return unix.Pwritev2(descriptor, buffers, 0, unix.RWF_APPEND) },
	}[os.Args[1]]()
	if err != nil {
		panic(err)
	}
	if byteCount != size {
		panic("short count " + strconv.Itoa(byteCount))
	}
}
