// Package peer decides, from the events of a node's connections, whether a late request waits for the link, for a busy
// server or for a failed one. It does no I/O, reads no clock, and has no goroutine or timer: the caller passes the time.
//
//   - Monitor is the state machine of one connection. Its Status is the only source of a server's health.
//   - Link is what the connections of one node share: its distance and its rate in each direction.
//   - Latency estimates how long servers take to answer one kind of request.
//   - Upload and IsDownloadCopyRedundant judge from those whether a second copy of a transfer can finish sooner.
//
// A connection is FIFO in both directions. So while the ping that follows a request is unanswered, the request or its
// response may still be behind other bytes. Once it is answered, the server holds the request, and the delay counts
// toward the timeout, even if the server goes on acknowledging bytes and answering pings, as one with a hung disk does.
//
// A silent server is unresponsive after 0.5 to 0.6 s and loses its connection after 3 s: after 10 s during a slow transfer,
// and after 60 s while its kernel acknowledges the pings. Distance and queueing delay extend all of these.
package peer
