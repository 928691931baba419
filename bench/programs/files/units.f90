! Each rank writes a formatted, unformatted or direct-access unit of its own, or reads an input.
program units
  use iso_c_binding
  implicit none
  interface
    subroutine begin(way, records, bytes, syncs) bind(c)
      import
      character(kind=c_char) :: way(*)
      integer(c_int), value :: records, syncs
      integer(c_long), value :: bytes
    end subroutine
    subroutine fill(values, count, record) bind(c)
      import
      real(c_float) :: values(*)
      integer(c_long), value :: count
      integer(c_int), value :: record
    end subroutine
    subroutine absorb(values, len) bind(c)
      import
      real(c_float) :: values(*)
      integer(c_long), value :: len
    end subroutine
    subroutine end_record(path) bind(c)
      import
      character(kind=c_char) :: path(*)
    end subroutine
    subroutine finish() bind(c)
    end subroutine
  end interface
  integer, parameter :: row = 250
  integer(c_int) :: rank
  common /rank/ rank
  bind(c) :: /rank/
  character(32) :: way, word, path
  integer :: records, record, rows, i, unit
  integer(c_long) :: bytes
  real(c_float), allocatable :: values(:, :)

  call get_command_argument(1, way)
  call get_command_argument(2, word)
  read (word, *) records
  call get_command_argument(3, word)
  read (word, *) bytes
  call begin(trim(way)//c_null_char, records, bytes, command_argument_count() - 3)
  rows = int(bytes/merge(16, 4, way == 'formatted')/row)
  allocate (values(row, rows))
  write (path, '(a, i0)') 'out.', rank
  select case (way)
  case ('formatted', 'unformatted')
    open (newunit=unit, file=path, form=way)
  case ('direct')
    open (newunit=unit, file=path, access='direct', recl=4*row)
  case ('read')
    path = ''
  case default
    error stop 'no such way'
  end select

  do record = 0, records - 1
    if (way /= 'read') call fill(values, size(values, kind=c_long), record)
    select case (way)
    case ('formatted')
      write (unit, '(5es16.6)') values
    case ('unformatted')
      write (unit) values
    case ('direct')
      ! Each row has its records together, so no two writes are adjacent.
      do i = 1, rows
        write (unit, rec=(i - 1)*records + record + 1) values(:, i)
      end do
    case ('read')
      open (newunit=unit, file='../input', access='stream', status='old')
      read (unit) values
      close (unit)
      call absorb(values, 4*size(values, kind=c_long))
    end select
    if (way /= 'read') flush (unit)
    call end_record(trim(path)//c_null_char)
  end do
  if (way /= 'read') close (unit)
  call finish()
end program
