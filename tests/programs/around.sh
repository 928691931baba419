#!/bin/bash
# Does what the program's argument says before it, beside it or after it.
case $2 in
shared)
    exec <input 3<>overwritten
    ("$@"; echo c >&3)
    echo d >&3
    cat >rest
    ;;
detached) (setsid sh -c 'until [ -e stop ] || [ ! -e "$PWD" ]; do sleep 0.1; done' &); "$@"; echo end ;;
locked) "$@"; if mkdir lock; then until [ -e more ]; do sleep 0.1; done; echo done >final; fi ;;
esac
