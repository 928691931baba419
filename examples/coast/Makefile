# make [MPIFORT=mpifort] [NF_CONFIG=nf-config] [OUT=DIR]    builds OUT/coast with any MPI's compiler wrapper

MPIFORT ?= mpifort
NF_CONFIG ?= nf-config
OUT ?= .

# Fusing a multiplication with an addition would make the answer depend on the processor.
FFLAGS = -O2 -fopenmp -ffp-contract=off

# Each file uses only those before it.
SOURCES = bay.f90 subdomains.f90 halos.f90 shallow_water.f90 report.f90 history.f90 coast.f90

$(OUT)/coast: $(SOURCES) Makefile
	@mkdir -p $(OUT)
	$(MPIFORT) $(FFLAGS) $$($(NF_CONFIG) --fflags) -J$(OUT) $(SOURCES) $$($(NF_CONFIG) --flibs) $(LDFLAGS) -o $@
