#!/bin/bash
# Submit this again to go on from the newest archive. Its arguments are passed to the model.
#SBATCH --job-name=tide
#SBATCH --nodes=8 --ntasks-per-node=2 --exclusive
#SBATCH --time=24:00:00
#SBATCH --no-kill               # a node that fails does not end the job
#SBATCH --signal=B:USR1@900     # tell this script 15 minutes before the time limit
#SBATCH --requeue --open-mode=append

job=$SLURM_JOB_NAME                           # the job directory, which every node must reach
store=$(mktemp -u -t regrow-store-XXXXXXXX)   # on each node's own disk
me=${SLURM_ARRAY_JOB_ID:-$SLURM_JOB_ID}${SLURM_ARRAY_TASK_ID:+_$SLURM_ARRAY_TASK_ID}   # in an array, only this member
options=(--store "$store" --archive-every "${ARCHIVE_EVERY:-1h}" ${ON_EVENT+--on-event "$ON_EVENT"})
most_resumes=3                                # after halts, in one allocation

run() {
    regrow run --job "$job" --spares auto --borrow-nodes --check-replay 5m "${options[@]}" \
        -- ./coast --cells 256 --tides 50 --history "$job-history" "$@" &
}

# Regrow is in the background so that the shell can act on the signal at once.
stop_and_requeue() {
    # A rank may hold something for a while that no archive can bring back.
    for pause in 2 4 8 16 32 64 0; do
        regrow stop "$job"
        (($? == 75)) && requeue=yes && break
        kill -0 $launcher 2>/dev/null || break
        sleep $pause
    done
    kill -CONT $launcher 2>/dev/null   # in case it was paused
    wait $launcher
    code=$?
    { [ "$requeue" ] || can_resume_after_halt; } && scontrol requeue "$me"
    exit $code
}
can_resume_after_halt() {
    ((code == 70)) && regrow status "$job" --json | grep -q '"state":"halted"' || return 1
    regrow resume --check "$job" 2>/dev/null
    (($? != 1))
}
requeue= launcher= limit_is_near= resumes=0
trap 'limit_is_near=yes; [ "$launcher" ] && stop_and_requeue' USR1

# If Slurm is not ending the job, this node is being shut down, and takes the job with it.
requeue_at_shutdown() {
    [ "$(squeue --noheader --jobs="$me" --format=%T | sort -u)" = RUNNING ] && scontrol requeue "$me"
    exit 143
}
trap requeue_at_shutdown TERM

called_off="Regrow has called off the first start of this job."   # the end of this script may have left that mark
[ -f "$job/started" ] && [ "$(<"$job/started")" = "$called_off" ] && rm -r "$job"

while true; do
    # After a requeue or a halt, daemons that were cut off take some minutes to give up.
    SECONDS=0
    while regrow resume --check "$job"; state=$?; ((state == 2 && SLURM_RESTART_COUNT + resumes && SECONDS < 900)); do
        [ "$limit_is_near" ] && break
        sleep 15
    done
    [ "$limit_is_near" ] && ((resumes)) && scontrol requeue "$me" && exit 70
    case $state in
    0)  regrow resume "$job" "${options[@]}" & ;;
    1)  # There is no archive. An earlier attempt that did not get that far has left files, which nothing can take back.
        if [ -e "$job" ]; then
            echo "To start again, remove $job and the files that the model has written." >&2
            exit 2
        fi
        run "$@" ;;
    3)  exit 0 ;;   # it has finished
    *)  exit $((resumes ? 70 : 2)) ;;   # it is still running, or its archives or files need you
    esac
    launcher=$!
    [ "$limit_is_near" ] && stop_and_requeue

    wait $launcher
    code=$?
    if ((code == 137)); then   # only the launcher was killed, and the job goes on if it had started
        if ((state == 0)); then
            regrow status "$job" --json | grep -q '"state":"starting"'
        elif [ ! -e "$job/history.jsonl" ] && rmdir "$job/started" 2>/dev/null; then
            echo "$called_off" >"$job/started"   # no daemon had left its mark there, and now none can start the job
        else
            rmdir "$job" 2>/dev/null || [ ! -e "$job" ]
        fi && scontrol requeue "$me" && exit $code
        regrow attach "$job" &
        launcher=$!
        wait $launcher
        code=$?
    fi
    launcher=

    # The nodes that a halt has left may be too few. A requeue brings a whole allocation.
    if ((code == 2 && resumes)) && regrow resume --check "$job"; then
        echo "The job cannot go on in what is left of this allocation, so it goes back into the queue." >&2
        scontrol requeue "$me"
    fi
    can_resume_after_halt || exit $code
    if ((++resumes > most_resumes)); then
        echo "The job has halted $resumes times in this allocation. See to the cause, and submit it again." >&2
        exit 70
    fi
    echo "The job has halted, and goes on from its newest archive: resume $resumes of at most $most_resumes." >&2
done
