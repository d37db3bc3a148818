# admin2: an administrator's running client ignored its renewed certificate

**Found by** a model testing the operator's tools. A mount ran with the administrator's configuration from before `cluster renew` until after the old expiry.
Once the servers had restarted, its reads blocked, and it logged nothing.

**Cause.** Only servers reread their certificate files. A client renewed a member's certificate through the cluster, and did nothing for any other.

**Fix.** In the certificate's last year, such a client rereads its files every minute. An expired file gives a warning in the log.

**Test.** `TestAdministratorAdoptsCertificateRenewedByAnotherProcess`, which failed before.
