# proxy1: any metadata certificate could call as any member

**Found by** a model reviewing the code. A simulated cluster then confirmed it.

**Symptom.** A server accepted a forwarded call, with the caller's name that it stated, from a removed server or one of the standby.

**Cause.** `Deliver` checked only the proxy's role. `DeliverMeta` also checked that it is a current member.

**Fix.** `EnableDelivery` registers both with that check. It compares names, so it needs code1's fix, and does not separate two sites
that an earlier release created with the same names.

**Cost.** One lookup in the topology per forwarded call. A server that was just added forwards once the target knows it.

**Test.** `TestOnlyCurrentMetadataServerCanForwardCall`.
