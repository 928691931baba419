# The coastal example writes parallel netCDF-4, loses a machine, is stopped and resumed, and leaves the same data on the
# server as a run that was not disturbed.

computer=(-m 4 -t 900) is_long=1

# Debian's parallel netCDF is Open MPI's. Later builds of conda-forge's also need MPICH's own C++ library.
prepare() {
    command -v micromamba >/dev/null || skip "there is no micromamba, to install a netCDF that was built for MPICH"
    local netcdf=$REGROW_EMULATOR/netcdf
    flock "$REGROW_EMULATOR/lock" sh -c "[ -x '$netcdf/bin/nf-config' ] ||
        micromamba create --quiet --yes --prefix '$netcdf' --channel conda-forge 'netcdf-fortran=4.6.0=mpi_mpich*'" &&
        make -s -C "$repository/examples/coast" MPIFORT="$build/bin/mpifort" OUT="$built" \
            NF_CONFIG="$netcdf/bin/nf-config" LDFLAGS="-Wl,-rpath,$netcdf/lib"
}

disturb() {
    printf '%s\n' m0:1 m1:1 m2:1 'm3:1 spare' >/export/hosts
    start first "regrow run -k 2 --hosts hosts $patient --checkpoint-every 5s --archive-every 20s --job job --" \
        'coast --cells 16 --until stop --history disturbed --writers all'
    until_said '^hour' 2
    power_off m1
    until_said 'recovered'
    until_said_again '^hour' 2
    stop job

    printf '%s\n' m0:1 m2:1 m3:1 >/export/hosts
    start resumed 'regrow resume job --hosts hosts'
    until_said '^hour'
    on m0 touch stop
    finish
}

check() {
    disturb

    # That one is unprotected, has one writer, and uses no NFS.
    local hours
    hours=$(cat /out/{first,resumed}.log | grep -c '^hour')
    cd /var/tmp
    regrow run -n 1 --protection off -- coast --cells 16 --tides $((hours / 12)) --history calm >/out/calm.log 2>&1
    diff <(grep -hE '^(hour|RESULT)' /out/calm.log) <(grep -hE '^(hour|RESULT)' /out/{first,resumed}.log)
    diff <(ls -A calm) <(ls -A /export/disturbed)
    for file in history gauge restart; do
        ncdump -p 9,17 "calm/$file.nc" >expected
        ncdump -p 9,17 "/export/disturbed/$file.nc" | cmp expected -
    done
}
