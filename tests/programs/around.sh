#!/bin/bash
# Does what the program's argument says before it, beside it or after it.
case $2 in
shared)
    exec <input 3<>overwritten
    ("$@"; echo c >&3)
    echo d >&3
    cat >rest
    ;;
deleted) exec 3<>scratch; rm scratch; ("$@" 3>&-; echo c >&3); cat /dev/fd/3 >final ;;
lent) exec 3<>scratch; rm scratch; "$@"; stat -Lc %s /dev/fd/3 >final ;;
piped) { ("$@" </dev/null; read -r); cat >final; } <<<$'1\n2' ;;
private) exec 3<>scratch; rm scratch; echo c >&3; "$@" 3>&-; cat /dev/fd/3 >final ;;
reads) echo $'1\n2' >data; exec 3<data; read -r <&3; "$@" 3<&-; cat <&3 >final ;;
ignores) echo 1 >data; exec 3<data; "$@" 3<&-; echo c >final ;;
writes) exec 3>data; echo a >&3; ("$@" 3>&-; echo b >&3); echo c >&3 ;;
logs) exec >data 2>&1; ("$@"; echo b); echo c ;;
inside) mkdir -p inner; cd inner; (cd ..; "$@"); echo c >final ;;
unlocks) exec 3>data; flock 3; "$@" 3>&-; exec 3>&-; flock -n data echo c >final ;;
text) printf '"$@"\necho c >final\n' >data; bash -o pipefail data "$@" ;;
unused) timeout 1h "$@" <<<1; echo c >final ;;
twice) "$@"; "$@" ;;
fifo) mkfifo pipe; exec 3<>pipe; "$@" 3>&- ;;
detached) (setsid sh -c 'until [ -e stop ] || [ ! -e "$PWD" ]; do sleep 0.1; done; echo stopped >>watched' &); "$@"; echo end ;;
esac
