# SSSD prevented a stop

## How it showed

Found by an independent test of the state of restored processes. After one `getpwuid`, `regrow stop` was refused because of a socket.

## Cause

SSSD's module keeps its connection, and a capture refused every socket.

## Fix

A connection to a service of the node comes back with its other end closed, as if the service had been restarted. Its clients then connect again.

## Test

`tests/cases/check build process/sssd-prevents-a-stop`.
