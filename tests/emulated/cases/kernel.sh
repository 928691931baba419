# Debian's kernel starts the kept loader, traps own system calls, and restores a process.

computer=(-m 1) versions=(4.2)

prepare() { compile trapped; }

check() {
    start doctor 'regrow doctor -n 1 -- trapped plain'
    finish
    until_said '^ok +system'
    on login 'touch go'
    for how in restored blocked cancel; do
        start "$how" "regrow run -n 1 $patient --checkpoint-every 1h --job $how -- trapped $how"
        until_said '^done'
        on login "regrow kill $how --rank 0"
        until_said 'recovered'
        on login touch stop
        finish
        [ "$(cat /export/log)" = x ]
        on login rm stop log
    done
}
