! Fixed-form Fortran with mpif.h, and the MPI-1 calls that models keep.
      program old
      implicit none
      include 'mpif.h'
      integer rank, ranks, ierr
      call MPI_Init(ierr)
      call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierr)
      call MPI_Comm_size(MPI_COMM_WORLD, ranks, ierr)
      call types(rank, ranks)
      call cache
      call generalized
      call MPI_Barrier(MPI_COMM_WORLD, ierr)
      if (rank .eq. 0) print '(a,i0,a)', 'PASS mpif_h on ', ranks,
     &   ' ranks'
      call MPI_Finalize(ierr)
      end

      subroutine types(rank, ranks)
      implicit none
      include 'mpif.h'
      integer rank, ranks, ierr, row, rows, extent, before
      integer status(MPI_STATUS_SIZE), field(4,3), halo(6), i
      field = reshape([(100 * rank + i, i = 1, 12)], [4, 3])
      before = mod(rank + ranks - 1, ranks)
      call MPI_Type_hvector(3, 1, 16, MPI_INTEGER, row, ierr)
      call MPI_Type_struct(2, [1, 1], [0, 4], [row, MPI_UB], rows, ierr)
      call MPI_Type_commit(rows, ierr)
      call MPI_Type_extent(rows, extent, ierr)
      if (extent .ne. 4) error stop 'extent'
      call MPI_Sendrecv(field(2,1), 2, rows, mod(rank + 1, ranks), 7,
     &   halo, 6, MPI_INTEGER, MPI_ANY_SOURCE, MPI_ANY_TAG,
     &   MPI_COMM_WORLD, status, ierr)
      if (status(MPI_SOURCE) .ne. before) error stop 'source'
      if (status(MPI_TAG) .ne. 7) error stop 'tag'
      if (any(halo - 100 * before .ne. [2, 6, 10, 3, 7, 11]))
     &   error stop 'halo'
      call MPI_Allreduce(MPI_IN_PLACE, halo, 1, MPI_INTEGER, MPI_MIN,
     &   MPI_COMM_WORLD, ierr)
      if (halo(1) .ne. 2) error stop 'in place'
      end

      subroutine cache
      implicit none
      include 'mpif.h'
      integer key, copy, value, ierr
      logical found
      call MPI_Attr_get(MPI_COMM_WORLD, MPI_TAG_UB, value, found, ierr)
      if (.not. found .or. value .lt. 32767) error stop 'largest tag'
      call MPI_Keyval_create(MPI_DUP_FN, MPI_NULL_DELETE_FN, key, 0,
     &   ierr)
      call MPI_Attr_put(MPI_COMM_WORLD, key, -5, ierr)
      call MPI_Comm_dup(MPI_COMM_WORLD, copy, ierr)
      call MPI_Attr_get(copy, key, value, found, ierr)
      if (.not. found .or. value .ne. -5) error stop 'attribute'
      call MPI_Comm_free(copy, ierr)
      end

! A generalized request's callbacks get the program's own variable.
      subroutine generalized
      implicit none
      include 'mpif.h'
      external query, tally, cancel
      integer(MPI_ADDRESS_KIND), volatile :: calls
      integer request, ierr
      calls = 0
      call MPI_Grequest_start(query, tally, cancel, calls, request,
     &   ierr)
      call MPI_Grequest_complete(request, ierr)
      call MPI_Wait(request, MPI_STATUS_IGNORE, ierr)
      if (calls .ne. 2) error stop 'extra state'
      end

      subroutine tally(calls, ierr)
      integer(8) calls
      calls = calls + 1
      ierr = 0
      end

      subroutine query(calls, status, ierr)
      integer(8) calls
      integer status(*)
      call tally(calls, ierr)
      end

      subroutine cancel(calls, complete, ierr)
      integer(8) calls
      logical complete
      call tally(calls, ierr)
      end
