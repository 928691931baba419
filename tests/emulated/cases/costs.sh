# Counts the requests that the usual kinds of file use send to the server, and prints them.
# Each is a job of one rank, whose start is counted too. `true` does nothing else.

versions=(4.2) computer=(-t 900) is_long=1

prepare() {
    local sources=$repository/tests/programs/costs
    mpicc.mpich -O2 "$sources/files.c" -lnetcdf -o "$built/files" && mpifort.mpich -O2 "$sources/records.f90" -o "$built/records"
}

check() {
    local command
    for command in 'files '{true,fprintf,fgets,netcdf-3,netcdf-3-blocks,netcdf-4} records "files '/usr/bin/python3 -B -c import\ package.lib.all'"; do
        [[ $command != *python* ]] || make_package
        # The job directory is elsewhere, so that its requests are not counted.
        count "$command" "rm -rf /var/tmp/job; regrow run -n 1 --machines 3 -k 2 $patient --job /var/tmp/job -- $command"
        [[ $command != *@(true|netcdf|python)* ]] || count "$command, under MPICH with syncs" "rm -f netcdf-*; SYNC=1 $command"
    done
}

# count NAME LINE
count() {
    calls m0 >/tmp/before
    on m0 "$2"
    calls m0 | awk -v name="$1" 'NR == FNR { before[$1] = $2; next }
        $2 > before[$1] { all += $2 - before[$1]; kinds = kinds " " $1 "=" $2 - before[$1] }
        END { print name ": " all + 0 kinds }' /tmp/before - >>/out/counts
}

make_package() {
    mkdir -p /export/package/lib
    for number in {1..100}; do
        echo "value = $number" >"/export/package/lib/m$number.py"
        echo "from . import m$number"
    done >/export/package/lib/all.py
}
