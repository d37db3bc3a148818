module github.com/blindfs/blindfs/experiments/transport

go 1.26.8

require (
	github.com/blindfs/blindfs v0.0.0
	google.golang.org/grpc v1.85.0
)

require (
	github.com/google/renameio/v2 v2.0.2 // indirect
	github.com/planetscale/vtprotobuf v0.6.1-0.20260702190614-8ae5a48058df // indirect
	golang.org/x/net v0.60.0 // indirect
	golang.org/x/sync v0.25.0 // indirect
	golang.org/x/sys v0.50.0 // indirect
	golang.org/x/text v0.44.0 // indirect
	google.golang.org/genproto/googleapis/rpc v0.0.0-20260817212433-ac3dfec99bb1 // indirect
	google.golang.org/protobuf v1.36.12 // indirect
)

replace github.com/blindfs/blindfs => ../..
