package main

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// A direction of a connection holds up to maxDelayedChunks reads of up to maxChunkSize bytes.
const (
	maxDelayedChunks = 1024
	maxChunkSize     = 256 << 10
)

// runWithDelay runs a command in a new network namespace, where a proxy listens on each of addresses. Clients so need no
// other configuration, and the servers reach each other without delay. The proxy has no congestion window or bandwidth limit.
func runWithDelay(addresses []string, roundTrip time.Duration, arguments []string) error {
	// Only this thread enters the namespace, so other goroutines dial the real servers.
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("create a network namespace: %w", err)
	}
	if err := exec.Command("ip", "link", "set", "lo", "up").Run(); err != nil {
		return fmt.Errorf("ip link set lo up: %w", err)
	}
	for _, address := range addresses {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		defer listener.Close()
		go serveProxy(listener, address, roundTrip/2)
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	return command.Run()
}

func serveProxy(listener net.Listener, serverAddress string, delay time.Duration) {
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		server, err := net.Dial("tcp", serverAddress)
		if err != nil {
			_ = client.Close()
			continue
		}
		go copyWithDelay(server, client, delay)
		go copyWithDelay(client, server, delay)
	}
}

// copyWithDelay writes each chunk delay after it has read it, and closes destination at the end of source.
func copyWithDelay(destination, source net.Conn, delay time.Duration) {
	type chunk struct {
		data     []byte
		sendTime time.Time
	}
	chunks := make(chan chunk, maxDelayedChunks)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, maxChunkSize); ; {
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{bytes.Clone(buffer[:size]), time.Now().Add(delay)}
		}
	}()
	defer destination.Close()
	for next := range chunks {
		time.Sleep(time.Until(next.sendTime))
		_, _ = destination.Write(next.data) // After a failure, the other direction closes source.
	}
}
