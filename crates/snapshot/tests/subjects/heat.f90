! Diffusion under OpenMP, rounding upwards, with a scratch unit and a log that is appended to.
program heat
  use, intrinsic :: ieee_arithmetic
  use, intrinsic :: iso_fortran_env
  implicit none
  interface
    subroutine probe_die_and_return() bind(c)
    end subroutine
  end interface
  integer, parameter :: n = 300
  real(real64), allocatable :: t(:, :), next(:, :)
  real(real64) :: recalled(n)
  integer :: step, i, j, scratch, diary, logged

  allocate (t(n, n), next(n, n))
  t = reshape([(sin(real(i, real64)), i=1, n*n)], [n, n])
  next = t
  open (newunit=scratch, status='scratch', form='unformatted')
  open (newunit=diary, file='diary', position='append')
  !$omp parallel
  call ieee_set_rounding_mode(ieee_up)
  !$omp end parallel

  do step = 1, 50
    !$omp parallel do private(i) schedule(static)
    do j = 2, n - 1
      do i = 2, n - 1
        next(i, j) = t(i, j) + 0.1_real64*(t(i - 1, j) + t(i + 1, j) + t(i, j - 1) + t(i, j + 1) - 4*t(i, j))
      end do
    end do
    t = next
    write (scratch) t(:, step + 1)
    write (diary, *) step
    if (mod(step, 10) == 0) then
      ! From a worker, while the rest of the team waits at the barrier.
      !$omp parallel do schedule(static, 1)
      do i = 1, 2
        if (i == 2) call probe_die_and_return()
      end do
    else if (mod(step, 5) == 0) then
      print '(z16)', iparity(transfer(t, [0_int64]))
      flush (output_unit)
      call probe_die_and_return()
    end if
  end do

  rewind (scratch)
  rewind (diary)
  do step = 1, 50
    read (scratch) recalled
    read (diary, *) logged
    print '(i3, 1x, z16)', logged, iparity(transfer(recalled, [0_int64]))
  end do
  print '(a)', 'done'
end program
