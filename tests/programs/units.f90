! Does to files, through Fortran's units, all that replay could get wrong. Rank 0 reads a namelist from stdin.
! With rounds = 0 it goes on until there is a file called `stop`.
program units
  use, intrinsic :: iso_fortran_env, only: int64
  use mpi
  implicit none

  integer :: rounds, round, rank, ranks, ierror, history, scratch, shared, unit, found
  integer(int64) :: digest, heard, stored
  logical :: stops, is_open
  character(:), allocatable :: own
  character(16) :: number
  namelist /run/ rounds

  call MPI_Init(ierror)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierror)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, ierror)
  if (rank == 0) read (*, run)
  write (number, '(i0)') rank
  own = 'out/' // trim(number) // '/'
  ! Without -p, this fails if it is run twice.
  if (rank == 0) call execute_command_line('mkdir out && echo made', exitstat=found)
  call MPI_Barrier(MPI_COMM_WORLD, ierror)
  call execute_command_line('mkdir ' // own, exitstat=found)
  if (found /= 0) error stop 'a command was run twice'

  open (newunit=history, file=own // 'history', form='unformatted', status='new')
  open (newunit=scratch, form='unformatted', status='scratch')
  open (newunit=shared, file='out/shared', access='direct', recl=8, form='unformatted')
  digest = rank
  write (scratch) digest

  round = 0
  do
    round = round + 1
    write (history) round, digest
    backspace (history)
    read (history) found, stored
    if (found /= round .or. stored /= digest) error stop 'the last record is not the one just written'
    inquire (file=own // 'history', opened=is_open, number=found)
    if (.not. is_open .or. found /= history) error stop 'an open file is no longer known by its name'

    write (shared, rec=1 + rank + ranks * mod(round, 64)) digest
    flush (shared)

    rewind (scratch)
    read (scratch) stored
    rewind (scratch)
    write (scratch) digest
    digest = mixed(digest, stored)

    open (newunit=unit, file=own // 'diagnostics', position='append')
    write (unit, '(a, i0, 1x, i0)') 'round ', round, digest
    close (unit)

    open (newunit=unit, file=own // 'restart.new', access='stream', status='replace')
    write (unit) digest
    close (unit)
    call rename(own // 'restart.new', own // 'restart')
    open (newunit=unit, file=own // 'restart', access='stream', status='old')
    read (unit) stored
    write (unit, pos=1) mixed(stored, 1_int64)
    close (unit, status=trim(merge('delete', 'keep  ', mod(round, 3) == 0)))

    call MPI_Sendrecv(digest, 1, MPI_INTEGER8, mod(rank + 1, ranks), 0, heard, 1, MPI_INTEGER8, &
                      mod(rank + ranks - 1, ranks), 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE, ierror)
    digest = mixed(mixed(digest, heard), stored)
    if (rank == 0) then
      inquire (file='stop', exist=stops)
      if (rounds /= 0) stops = round == rounds
    end if
    call MPI_Bcast(stops, 1, MPI_LOGICAL, 0, MPI_COMM_WORLD, ierror)
    if (stops) exit
  end do
  if (rank == 0) print '(a, i0, a, i0)', 'RESULT ', digest, ' after ', round
  call MPI_Finalize(ierror)

contains

  pure integer(int64) function mixed(hash, value)
    integer(int64), intent(in) :: hash, value
    mixed = mod(hash * 48271 + value + 1, 2147483647_int64)
  end function

end program
