// Command transport compares internal/rpc with gRPC. usage: transport server|client CREDENTIALS_DIRECTORY
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/blindfs/blindfs/internal/pki"
	"github.com/blindfs/blindfs/internal/rpc"
	"github.com/blindfs/blindfs/internal/wire"
)

type message = wire.GetResponse

var echoMethod = rpc.NewMethod[message, message](1, "Echo", rpc.RoleStorage, rpc.RoleClient)

type codec struct{}

func (codec) Name() string                      { return "proto" }
func (codec) Marshal(value any) ([]byte, error) { return value.(*message).MarshalVT() }
func (codec) Unmarshal(data []byte, value any) error {
	return value.(*message).UnmarshalVTUnsafe(bytes.Clone(data))
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func newReply(request *message) *message { return &message{SealedBlocks: request.SealedBlocks[:64]} }

func serve(directory string) {
	authority := must(pki.NewAuthority())
	must(0, must(authority.Issue(rpc.Peer{Role: rpc.RoleClient, Name: "client"})).Save(directory+"/a", directory+"/c", directory+"/k"))
	config := must(authority.Issue(rpc.Peer{Role: rpc.RoleStorage, Name: "server"})).TLSConfig()
	service := &grpc.ServiceDesc{ServiceName: "s",
		Methods: []grpc.MethodDesc{{MethodName: "unary", Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			request := new(message)
			must(0, decode(request))
			return newReply(request), nil
		}}},
		Streams: []grpc.StreamDesc{{StreamName: "stream", ClientStreams: true, ServerStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
			for request := new(message); stream.RecvMsg(request) == nil; request = new(message) {
				stream.SendMsg(newReply(request))
			}
			return nil
		}}}}
	for address, windows := range map[string][]grpc.ServerOption{"127.0.0.1:9001": nil, "127.0.0.1:9002": {grpc.InitialWindowSize(8 << 20), grpc.InitialConnWindowSize(32 << 20)}} {
		server := grpc.NewServer(append(windows, grpc.Creds(credentials.NewTLS(config)), grpc.ForceServerCodec(codec{}))...)
		server.RegisterService(service, nil)
		go server.Serve(must(net.Listen("tcp", address)))
	}
	server := rpc.NewServer(slog.Default())
	echoMethod.HandleInline(server, func(_ rpc.Peer, request *message, reply func(*message, error)) { reply(newReply(request), nil) })
	server.Serve(must(rpc.NewTLSNetwork(config).Listen("127.0.0.1:9000")))
}

func dial(variant, directory string) (call func(*message) *message, closeConn func()) {
	config, ctx := must(pki.LoadCredentials(directory+"/a", directory+"/c", directory+"/k")).TLSConfig(), context.Background()
	if variant == "framing" {
		pool := rpc.NewPool(rpc.NewTLSNetwork(config))
		return func(request *message) *message { return must(echoMethod.Call(ctx, pool, "127.0.0.1:9000", request)) }, pool.Close
	}
	address := "127.0.0.1:9002"
	if variant == "unary-default" {
		address = "127.0.0.1:9001"
	}
	conn := must(grpc.NewClient("passthrough:///"+address, grpc.WithNoProxy(), grpc.WithAuthority(config.ServerName), grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithDefaultCallOptions(grpc.ForceCodec(codec{}))))
	if variant != "stream" {
		return func(request *message) *message {
			reply := new(message)
			return must(reply, conn.Invoke(ctx, "/s/unary", request, reply))
		}, func() { conn.Close() }
	}
	stream := must(conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/s/stream"))
	var mutex sync.Mutex
	waiters := make(chan chan *message, 1024)
	go func() {
		for reply := new(message); stream.RecvMsg(reply) == nil; reply = new(message) {
			<-waiters <- reply
		}
	}()
	return func(request *message) *message {
		result := make(chan *message, 1)
		mutex.Lock()
		waiters <- result
		must(0, stream.SendMsg(request))
		mutex.Unlock()
		return <-result
	}, func() { conn.Close() }
}

// measureCalls returns the latencies of checked calls, ascending, and the calls per second.
func measureCalls(call func(*message) *message, size, concurrency int, duration time.Duration) (latencies []float64, rate float64) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	var sequence atomic.Uint64
	start := time.Now()
	for range concurrency {
		group.Go(func() {
			request := &message{SealedBlocks: make([]byte, size)}
			rand.Read(request.SealedBlocks[:64])
			for isFirst := true; isFirst || time.Since(start) < duration; isFirst = false {
				binary.BigEndian.PutUint64(request.SealedBlocks, sequence.Add(1))
				callTime := time.Now()
				if !bytes.Equal(call(request).SealedBlocks, request.SealedBlocks[:64]) {
					panic("reply does not match the request")
				}
				mutex.Lock()
				latencies = append(latencies, time.Since(callTime).Seconds()*1000)
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	slices.Sort(latencies)
	return latencies, float64(len(latencies)) / time.Since(start).Seconds()
}

func main() {
	if os.Args[1] == "server" {
		serve(os.Args[2])
	}
	for range 3 {
		for _, variant := range []string{"framing", "stream", "unary", "unary-default"} {
			start := time.Now()
			call, closeConn := dial(variant, os.Args[2])
			measureCalls(call, 4096, 1, 0)
			firstCall := time.Since(start)
			firstBulk, _ := measureCalls(call, 1<<20, 1, 0)
			single, _ := measureCalls(call, 4096, 1, time.Second)
			_, smallRate := measureCalls(call, 4096, 64, 2*time.Second)
			_, bulkRate := measureCalls(call, 1<<20, 4, 2*time.Second)
			closeConn()
			fmt.Printf("%s first call %d ms, first MiB %.0f ms, 1x1 p50 %.1f ms, 1x64 %.0f/s, 1x4 %.1f MiB/s\n", variant, firstCall.Milliseconds(), firstBulk[0], single[len(single)/2], smallRate, bulkRate)
		}
	}
}
