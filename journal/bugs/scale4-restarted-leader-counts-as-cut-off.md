# scale4: a restarted leader gives its shards away as cut off from clients

**Found by** a model testing at full size.

**Symptom and cause.** Clients forward their requests while they redial. The leader took that for a partition, and led nothing for 30 s.

**Fix.** Each new connection accounts for four forwarded requests, and a suspicious window lasts 300 ms longer ([admission](../admission.md)).

**Cost.** A real partition from the clients is noticed 300 ms later. Their requests are forwarded meanwhile.

**Test.** `TestOnlyForwardingWithoutNewConnectionsCountsAsCutOff`.
