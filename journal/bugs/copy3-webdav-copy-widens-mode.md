# copy3: a WebDAV `COPY` turned mode 000 into 0644

**Found by** a model testing the connectors, as a lead.

**Cause.** `PutOptions.Mode` takes 0 as unset.

**Fix.** The copy gets its mode after the put, as in `blindfs put`. So it has the default mode for one request, and if the server crashes then.

**Test.** `TestCopyKeepsModeWithoutPermissions`.
