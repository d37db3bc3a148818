//go:build linux

// Command link joins the TUN devices near0 and far0 with a delay and a drop-tail bottleneck of 100 ms.
package main

import (
	"flag"
	"fmt"
	"log"
	"time"

	"golang.org/x/sys/unix"
)

func openDevice(name string) int {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	if err != nil {
		log.Fatal(err)
	}
	request, _ := unix.NewIfreq(name)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		log.Fatal(err)
	}
	return descriptor
}

func forwardPackets(source, destination int, delay time.Duration, megabits float64) {
	type packet struct {
		data    []byte
		dueTime time.Time
	}
	packets := make(chan packet, 1<<16)
	go func() {
		for next := range packets {
			if remaining := time.Until(next.dueTime); remaining > 0 {
				unix.Nanosleep(new(unix.NsecToTimespec(int64(remaining))), nil)
			}
			unix.Write(destination, next.data)
		}
	}()
	var idleTime time.Time
	for {
		data := make([]byte, 1500)
		size, err := unix.Read(source, data)
		if err != nil {
			time.Sleep(10 * time.Millisecond)
			continue
		}
		if now := time.Now(); idleTime.Before(now) {
			idleTime = now
		} else if idleTime.Sub(now) > 100*time.Millisecond {
			continue
		}
		if megabits > 0 {
			idleTime = idleTime.Add(time.Duration(float64(size) * 8000 / megabits))
		}
		packets <- packet{data[:size], idleTime.Add(delay)}
	}
}

func main() {
	megabits := flag.Float64("mbit", 0, "bandwidth of each direction, or 0 for no limit")
	flag.Parse()
	near, far := openDevice("near0"), openDevice("far0")
	fmt.Println("ready")
	go forwardPackets(near, far, 15*time.Millisecond, *megabits)
	forwardPackets(far, near, 15*time.Millisecond, *megabits)
}
