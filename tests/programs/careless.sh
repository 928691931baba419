#!/bin/bash
# Ignores the status of a command that makes `input`, and that waits half way for a file called `go`.
sh -c 'echo first >input; echo $$ >draft; mv draft pid; until [ -e go ] || [ ! -e "$PWD" ]; do sleep 0.1; done; echo second >>input'
exec "$@"
