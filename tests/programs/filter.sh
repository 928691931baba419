#!/bin/bash
# Like tee.sh, with a filter that Regrow cannot take over from.
"$@" | cat | tee -a log
