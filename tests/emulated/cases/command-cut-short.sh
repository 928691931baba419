# A machine loses power while its rank is in a command that has compressed, copied, moved and appended to files, partly by a static
# program. The command goes on where it was on another client, and the job has no doubt.

computer=(-m 4)

prepare() { compile errands && gcc -static -pthread "$repository/tests/programs/static_tool.c" -o "$built/tool"; }

check() {
    printf '%s\n' m0:1 'm1:1 spare' 'm2:1 spare' 'm3:1 spare' >/export/hosts
    on login 'seq 100000 >a && cp a b && cp a expected'
    echo 'set -e; gzip a; mkdir kept; cp a.gz copy; mv copy kept; tool append; echo more >>log; touch waiting
        until [ -e go ]; do sleep 1; done; gzip b; tool append move' >/export/errand.0
    start first "regrow run -n 1 -k 2 --hosts hosts $patient --job job -- errands"
    until [ -e /export/waiting ] && pgrep -f '^sleep 1$' -u "$(stat -c %u /export/waiting)" >/dev/null; do sleep 1 && [ -d "/proc/$started" ]; done
    power_off m0
    on login touch go
    until_said '^done 0'
    on login touch stop
    finish
    until_said 'restarting rank 0'
    for name in a.gz b.gz kept/copy; do zcat <"/export/$name" | cmp - /export/expected; done
    [ "$(cat /export/moved)" = $'line\nmore\nline' ]
}
