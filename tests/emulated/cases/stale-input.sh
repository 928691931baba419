# An input is staged anew while ranks on other machines read it, so that the server forgets their file.

computer=(-m 2) is_long=1

prepare() { compile inputs; }

check() {
    on login 'head -c 2000000 /dev/zero | tr "\0" "\1" >pool && cp pool input && touch go'
    echo m0:1 >/export/hosts
    start reader "regrow run --hosts hosts $patient --job job -- inputs locked"
    until_said '^awaiting stop'
    on login 'rm input && cp pool input'
    echo 1 >/proc/sys/vm/drop_caches
    on m0 touch stop
    finish
    until_said '^sum 2000000'
}
