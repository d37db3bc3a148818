# dr14: after the standby's metadata servers were replaced, the old primary was never fenced

**Found by** a model testing disaster recovery. Both sites acknowledged writes although they reached each other.

**Cause.** The primary stored the standby's addresses only when a mirror attached, and took silence for an unreachable standby.

**Fix.** Both sites now ask each other every second, whatever their roles. An answer has the current addresses, which are stored from level 4 on. A request has the caller's epoch and addresses, and a callee
to which those are news asks back. That covers servers that are replaced while the other site is down, which learning from answers alone would miss. A report is only a hint, since it is read from one replica.

My first version asked back inside the handler. With a firewall in one direction, that would have outlasted the caller's timeout, and so prevented the fence that works today.

**Cost.** A check without an answer now lasts its whole 2 s even if every connection is refused, so that a peer that has moved can call first. That delays a primary's server at its start while the other site is down.
The peer's call is not guaranteed to arrive within those 2 s. If both sites replace all their servers while they are apart, neither can find the other until a mirror runs.

**Test.** `TestOldPrimaryIsFencedAfterStandbyHasMoved`.
