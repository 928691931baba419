#!/bin/bash
# Has no trap, and waits for the program itself.
"$@"
exit $?
